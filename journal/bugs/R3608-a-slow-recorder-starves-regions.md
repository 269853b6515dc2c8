# R3608. A recorder that is short of CPU starves some regions

**State:** fixed

**Found by.** A tester of faults and recovery at full size, on real processes.

**How it showed.** With half of the CPU that it needed, a recorder's slowest region moved at 34% and 11% of real time, in two runs. The hold and `--until` both go by the slowest region.

**Cause.** By reading, each region's subscription runs at its own pace, and nothing prefers the one that is furthest behind. Regions that have passed `--until` are still read and written.

**Fix.** All regions are read up to one *horizon* (`record/horizon.rs`). While the recorder is short of CPU, that is 2 to 4 s beyond its slowest running region, or up to an eighth of that region's lag.
With time to spare it is as far beyond the furthest, so a halted region or a liar holds no other back for long. It never passes `--until`, unless a region begins later than that.
A pause would have wasted the blocks on their way, so a stream has a last tick instead (`Session::read_until`), at which its window ends.

With 46% of the CPU that it needed, the tester's recorder then moved its slowest region at 52% of real time. That is one run. Another could not tell, since its machine was too busy for the control.

**Cost.** The quick regions of a starved recorder are now as late as the slow ones. If it has no name, the servers may trim ticks of those that it used to get.

**Tests.** `a_recorder_that_is_short_of_time_spends_it_on_the_slowest_region`, `a_region_that_is_slow_by_itself_does_not_hold_the_others_back` and `a_stream_waits_at_its_last_tick_with_hardly_a_block_wasted_and_goes_on_from_there`.
They test the new parts in made-up time. No test starves a real recorder.
