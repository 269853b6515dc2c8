# R803. A finished recorder may leave its place behind

**State:** open

**Found by.** A second reader of a changed test. It has not been shown on purpose.

**How it showed.** On a very busy machine, new disks fetched old history after `record --until` had ended, and `an_answer_that_the_servers_have_dropped_is_found_in_a_recording_and_never_guessed` failed.
It failed with no history budget too. It now ends the recording up to three times, so it no longer checks this. The cause is inferred. `baton status` should later warn of such a recorder, falsely.

**Cause.** `take_leave` says once that the recording is over, and succeeds whether or not the servers have heard. New disks inherit the place.

**To try.** Have the recorder repeat that until it is confirmed. No fix was built.

**Tests.** None yet.
