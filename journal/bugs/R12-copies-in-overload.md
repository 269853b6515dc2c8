# R12. In an overload, copies filled a client's link

**State:** fixed

**Found by.** A second reader, attacking the fix of [T2](T2-recorder-in-overload.md).

**How it showed.** The servers ran every 1.5 s, and the blocks took 40% of the client's link, on which they queued. After two minutes the stream was 13 s behind, and most of what had been sent was copies.
With 80% of the link taken it read at half speed, so a recording would have ended.

**Cause.** A stream guessed from time alone whether its replica was silent, slow or overloaded, and asked the others for blocks to find out. The copies of one race then looked like the next stall.

**Fix.** Replicas race only while the stream is less than a second behind. Otherwise they are asked how far they are, which takes a few bytes, and the source is changed only on that evidence
(`feed/inquiry.rs`; [the rules](../traffic.md)). The others' answers are the clock by which the source is judged, so an overload slows both alike and leaves nothing behind.
This took the place of the learned patience, the list of dawdlers and the rule for who owes a backlog.

**Cost.** A stream that is over a second behind leaves a silent replica after half a second, where it took 20 ms if it had a budget. History that needs f+1 witnesses waits some 0.1 s for each.
A client that is behind asks each server ten small questions a second. One race can still bring two seconds of blocks from every replica:
on a link that is 80 or 90% full and queues without limit, a stream was up to 11 or 19 s behind before it recovered. [R20](R20-long-turns-after-a-full-link.md), R60 and R61 were left, and have since been fixed. No format has changed.

**Tests.** `overloaded_servers_are_not_asked_again_for_a_backlog_that_queues_on_the_link`, `a_stream_keeps_up_with_overloaded_servers_on_a_link_that_has_little_to_spare`,
`a_stream_on_a_link_that_has_little_to_spare_keeps_up_however_often_its_servers_run`, `a_liar_that_says_it_is_far_ahead_cannot_part_a_reader_from_an_overloaded_replica`,
`a_reader_that_is_behind_goes_on_with_the_only_replica_that_answers`.

**Attacked.** With f = 1 and 2, up to eight regions on one link, and the history of an outlived roster (`a_reader_on_a_slow_link_gets_through_the_history_of_an_outlived_roster`), no stream fell behind for good.
But on a link that is 64 to 84% full and queues without limit, one that has been behind can stay 1 to 7 s behind for minutes, and barring races for the end of a backlog did not help ([R60](R60-a-stream-stays-behind.md)). On such a link an outlived roster's history hardly moves ([R61](R61-outlived-history-on-a-long-queue.md)), since one request queues all of it; with 64 blocks in flight it is read at a third to a half of the link's rate.
Seed 3000000000096 recovers slowly for another reason: its director draws other pauses, 482 commands pile up in place of 89, and their budget answers 8 a second as before. Over 90 other long storms the p90 of recovery was 10.6 s at `3c8ded8` and 11.7 s now, and over the 80 around that seed 5.0 s and 16.7 s.
Since a backlog comes a window at a time, the second test passes even if replicas race for a stream that is far behind. That planted bug now names `what_a_region_makes_up_after_a_long_stall_is_sent_once`, which catches it.
