# T2. In a long overload, clients stopped reading and every recording ended

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Seven servers shared one core with 100 busy loops for 330 s, and committed about four ticks a second. Recorders on idle cores fell minutes behind.
When the servers caught up they trimmed what the recorders lacked, and every recording ended.

**Cause.** A trace of a recorder's requests and blocks showed four, each of which hid the next.

1. After a second without a block, the client replaced its subscription by a request for one block. A server that ran less often never served the subscription.
2. The client hung up on a server that was silent for 2.25 s, so most requests were never read.
3. The pacer gave a flow 20 ms of its rate each time that the server ran, which was about 20 KB a second for all clients together.
4. Every late block was asked of all seven servers, and asked again every 2 s. Five of six blocks that arrived were copies.

**Fix.**

1. A stream that is behind leaves its subscription alone, until others have said several times that they have what it lacks ([R12](R12-copies-in-overload.md)).
2. A client doubles its patience with each link to a server that falls silent, up to 36 s. A machine that does not answer, or 30 s of a steady link, ends that.
3. A flow that we were late for makes up a quarter of the wait.
4. Such a stream asks only one replica for blocks.

The run was repeated with two recorders. With only the first cause mended, both recordings ended. With all four, both stayed within a few blocks of the servers, and went on.
The first and fourth were then mended with a learned patience, which a liar could use for a minute afterwards. The run was made again without it: the servers fell 5,200 ticks behind, and both recordings went on to the end.

**Cost.** After a server was frozen, its clients notice its next silence later. After a stall of its own, a server may send a burst of up to a quarter of that stall.
A recorder that really is `keep_ticks` behind still ends.

**Tests.** `a_stream_keeps_up_with_servers_that_seldom_get_the_processor`, `a_client_does_not_keep_hanging_up_on_a_server_that_seldom_gets_the_processor`,
`a_flow_that_waits_for_the_processor_and_not_for_the_link_makes_up_for_some_of_the_wait`, `an_overload_leaves_no_patience_for_a_replica_that_then_trickles`.

**Attacked.** Each test fails without its part of the fix, and `a_group_that_takes_seconds_for_each_block_is_not_asked_for_copies_of_them_all` now shows the fourth in a session. A liar that wins every race broke the stream ([R11](R11-quick-only-in-races.md)), and so did a link that queues ([R12](R12-copies-in-overload.md)). The pacer and partitions were only read.
