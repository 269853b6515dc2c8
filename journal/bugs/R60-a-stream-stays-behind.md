# R60. On a link with little to spare, a stream stayed seconds behind

**State:** fixed

**Found by.** A second reader, attacking the fix of [R12](R12-copies-in-overload.md).

**How it showed.** By attacking [R12](R12-copies-in-overload.md), in made-up time. Blocks took 72% of the client's link, and a stream began 5 s behind. Three minutes later its blocks were still up to 2.5 s late.

**Cause.** A stream that came within a second of the clock began a race, and each racer sent that second's blocks again. The budget counts only the copies of blocks that come during the race, so it soon allowed the next.
With several regions on one link, replicas were also changed just after they had been subscribed to, since their blocks were still behind the others'. Each change queued a backlog again.

**Fix.** More than 250 ms behind, a racer is first asked for one block, which comes behind what is queued. There are no races while the link is blamed. A new replica gets twice as long as its first block took,
and backlogs have a window ([R61](R61-outlived-history-on-a-long-queue.md)).
With 1, 2 or 4 regions that took 72 or 80% of a link, and began up to 5 s behind, no block of the third minute was over 45 ms late. At 88%, one case of twelve had not caught up by then, and was 2.8 s behind.

**Cost.** A stream that is 250 ms to 1 s behind takes one more round trip to leave a silent replica.

**Tests.** `a_stream_that_is_behind_catches_up_on_a_link_that_has_little_to_spare`, `four_streams_that_are_behind_catch_up_on_one_link_that_has_little_to_spare`.

**Attacked.** At speed 10 and round trips of up to 600 ms, a lone reader that was 2,000 blocks behind caught up, and was sent at most one block twice.
