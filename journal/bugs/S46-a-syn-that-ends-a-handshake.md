# S46. A stranger could pass the filter of knocks, and so have every member left out

**State:** fixed

**Found by.** A second reader, attacking the fix of [A23](A23-a-flood-that-cannot-be-filtered.md).

**How it showed.** While the filter of [A23](A23-a-flood-that-cannot-be-filtered.md) was on, a stranger with a raw socket answered the server's SYN-ACK by sending its SYN again, with an ACK and two bytes.
Its connection entered the accept queue without a knock. The server takes a stream of such connections for a member that hides its knock, and leaves out half of the members for each queue of them.
So soon no member would be heard, for as long as the stranger kept the queue from emptying.

**Cause.** The filter passed every packet with the SYN flag, since a SYN puts nothing in the queue. But Linux strips a repeated SYN from a packet, and lets its ACK end the handshake.

**Fix.** Only a SYN without an ACK is passed (`transport/src/knock_filter.rs`).

**Cost.** None.

**Tests.** `a_stranger_cannot_finish_its_handshake_with_a_packet_that_is_also_a_syn`.

**Attacked.** A second reader sent that packet with all 128 sets of flags that do not reset the connection, and none came through. The test now does so too, and fails without the fix.
