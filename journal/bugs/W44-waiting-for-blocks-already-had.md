# W44. A replica waits for a silent mate to send blocks that it already has

**State:** fixed

**Found by.** A second reader, attacking the fix of [C32](C32-lost-requests-for-blocks.md).

**How it showed.** By playing the test of [C32](C32-lost-requests-for-blocks.md) with longer losses. After 13.5 s of them the replica took 3.4 s to catch up, while its group waited.
That test demands less than 1 s, but its losses end at 7.5 s. The fix of C34 makes no difference.

**Cause.** The silent liar had just been asked, and given 16 timeouts, since the others were late too. A repeat then brought the first blocks from the honest mates.
`Requester::next` asks for nothing while any request is awaited, though this one is for blocks that have come. So the next blocks were asked for only once it was overdue.

**Fix.** A prompt answer to a repeat shows that the link is not slow ([W43](W43-a-lost-request-counts-as-slow.md)). So it also ends the extra patience with the mates that were asked for the same.

**Cost.** None.

**Tests.** `a_replica_does_not_wait_for_a_silent_mate_to_send_blocks_that_it_has_since_been_given`.

**Attacked.** In a model with f = 1 to 3, a liar that answered at each repeat, to end the patience with the others, did about as much harm at worst as a silent one.
