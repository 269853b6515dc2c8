# W901. A test assumed that checkpoints are written at once

**State:** fixed

**Found by.** A run of `.ci/run` on a very busy machine, after [R803](R803-a-finished-recorder-may-leave-its-place.md) had been fixed.

**How it showed.** `an_answer_that_the_servers_have_dropped_is_found_in_a_recording_and_never_guessed` replaced every disk, and the servers still gave the true answer.

**Cause.** A new disk takes the newest checkpoint that a mate has written, and plays on from there. On slow disks that one was from before the command. The product was right.
Stalling the servers did not repeat it in 100 runs. Delaying each rename by 2 s did, in one run of one.

**Fix.** The test waits until each server has written a later checkpoint. Its assertions are the same.
It passes with renames of 1 and 1.5 s. With 2 s that wait runs out.
A second reader found it as strict as before.
