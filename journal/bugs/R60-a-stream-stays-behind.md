# R60. On a link with little to spare, a stream stays seconds behind

**State:** open

**How it showed.** By attacking [R12](R12-copies-in-overload.md), in made-up time. Blocks took 72% of the client's link, and a stream began 5 s behind. Three minutes later its blocks were still up to 2.5 s late.
That was so whether the link queued 64 blocks for each server or any number. At 64, 80 and 84% the same stream caught up in 40 to 80 s, but other cases in that range have stayed up to 7 s behind.

**Cause.** Not traced. The worst lag repeats to the millisecond, so it is a cycle. By reading, a stream that comes within a second of the clock may race, and the copies then put it back.

**Fix.** None. Barring races for the end of a backlog was tried, and did not help.

**Cost.** Delay only. The stream has every tick in order, and stays far within the default `keep_ticks`.

**Tests.** Expected to fail: `a_stream_that_is_behind_catches_up_on_a_link_that_has_little_to_spare`.
