# A23. A flood of connections that cannot be filtered keeps servers out

**State:** limit

**Found by.** Not recorded. It is what the fix of [A12](A12-a-flood-of-connections.md) left.

**How it showed.** It is what was left of [A12](A12-a-flood-of-connections.md). A stranger flooded a server from an address that members share, or the server's kernel refused socket filters.
The accept queue then stayed full, and new links came up only by luck. Links that were up were not affected.

**Cause.** The filter decided on the first packet, and from one address a member's looks like a stranger's. The knock that tells them apart was read only after the connection had been accepted.

**Fix.** The kernel now answers every SYN, but finishes TCP's handshake only on a packet that begins with a member's knock (`transport/src/knock_filter.rs`). Addresses play no part.
An agency's servers, or its clients, are left out after four connections, until the queue is empty. A member can hide its knock from the server while it shows it to the kernel.
So if a whole queue of nameless connections comes through the filter, half of the members are left out by lot. Another member then has one chance in three each time that the queue fills.

**What is left.** A kernel that refuses the filter. That is not rare: Linux 7.3 was seen to refuse any filter on a TCP socket to a process without `CAP_NET_ADMIN`, which is how the service in `deploy` runs.
That capability would let a server that is broken into change its machine's firewall, so it is not given. To accept as fast as the flood comes would let a stranger take most of the server's one thread.
The kernel also refuses a list of more than 1,360 members, or about half as many before Linux 6.9. That is counted from its limits, and was not tried.

**The service's firewall.** The service now loads `deploy/firewall.nft` as root before it starts, which lets each address finish 100 handshakes a second. SYNs are not counted, since they can be forged in a member's name.
`test_the_services_firewall_keeps_a_strangers_flood_from_filling_the_queue` shows the queue full without it, on a bare socket. A flood from eight addresses, or from one that members share, still needs the kernel's filter. It was not run under systemd.

**Tried, for a flood from many addresses.** Two more rules: an address is known for a day once the server has sent it 16 KiB on one connection, and all others share 100 handshakes a second.
On a bare socket, 32 addresses opened 6,000 connections. With the shipped rules the queue filled, and none of 20 attempts of a known member got in. With these all 20 did, but only 1 of 20 from a new address.
They are not shipped. The firewall comes before the kernel's filter and cannot check a knock, so wherever that filter works they would shut out new clients that now get in.

**Cost.** Format: a server's two knocks have one tag. The knock and the TLS hello go in one packet. The flood's half-open connections need SYN cookies, which Linux has on by default.

**Tests.** `a_flood_from_an_address_that_members_share_does_not_keep_them_out` was the expected failure. Its flood and limits are as they were, but it had to be fitted to the new filter, and the honest server must now
also be accepted and heard. `a_flood_from_where_two_agencies_have_proven_keys_does_not_keep_servers_out`, `a_flood_with_a_members_knock_does_not_keep_another_out`,
`a_member_that_hides_its_knock_from_the_server_does_not_keep_another_out_for_long`. `only_the_knocks_of_those_who_have_not_filled_the_queue_are_heard_and_only_until_it_is_empty` replaces
`only_the_address_that_filled_the_queue_is_ignored_and_only_until_it_is_empty`. Expected to fail: `a_flood_that_the_kernel_refuses_to_filter_does_not_keep_a_peer_out`.

**Attacked.** A stranger could pass the filter, which is [S46](S46-a-syn-that-ends-a-handshake.md). The tests of the filter failed for a user to whom the kernel refuses it: they now say that they are skipped,
except in CI. A second reader found them as strict as those that they replace. Whoever has copied a knock from the wire can have that agency left out, as `knock.rs` allows.
So did a third for `floods/main.rs`: the flood and the limits are the same, and CI fails where others skip.

**In format 11.** Cards list their agencies' addresses, and `baton firewall` admits only those ([the decision](../strangers-and-liars.md)). The test is `test_a_flood_from_many_addresses_keeps_no_member_out_whatever_it_sends`.
A flood from admitted addresses, or one that fills the link, is [a limit](../../docs/limits.md#floods).
