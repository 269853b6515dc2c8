# R803. A finished recorder left its place behind

**State:** fixed

**Found by.** A second reader of a changed test.

**How it showed.** On a very busy machine, new disks fetched old history after `record --until` had ended, and `an_answer_that_the_servers_have_dropped_is_found_in_a_recording_and_never_guessed` failed.
With servers that were stopped for 1 to 3 s at a time, that happened in one run of 15. Starving them of the processor evenly never did it, in 24.

**Cause.** The recorder said once that it was over, and only to the servers that were connected. It then waited at most 2 s. The `--until` that `baton status` advises ends at once, so it could end before it had any link.

**Fix.** It says so on each connection (`client/src/farewell.rs`). It waits until all but f of each recorded group have answered a later question, and have had the time to log it. After `--timeout` it warns and ends.

**What failed.** The test was first given no history budget, and then three tries. It is as it was again.

**Cost.** `record --until` takes half a second longer, or `--timeout` longer if the servers are down.

**Tests.** `the_end_of_a_recording_reaches_servers_that_were_down_and_outlasts_their_crash`, which was seen to fail without the fix.

**Attacked.** A tester found that the recorder went on recording while it waited, so that ending a whole recording late put a gap in it. It now takes no ticks once it is over. The test is `ending_a_stopped_recording_adds_no_ticks_to_it`, which was seen to fail without that.
