# R3731. A named recorder signs over a hole, and servers delete its ticks

**State:** fixed

**Found by.** A tester of the fixes, on real processes.

**How it showed.** The only named recorder stopped at tick 100. The parts of a spare that began at 800 were copied into its folder. It went on from the spare's last tick and signed for all, so the servers deleted ticks 101 to 800.

**Cause.** A recorder went on from the folder's last tick, whatever lay between. The fix of [R3101](R3101-a-late-recorder-signed-for-ticks-it-lacked.md) knew only of what its own `--from` had left out.

**Fix.** A recorder that is to have a name goes back to the first hole that has a tick which the world has yet to record. That includes one between its archived parts and the copied ones. It signs nothing before it has looked.

**Cost.** With a hole in its folder it first waits for the control plane, for at most `--timeout`. The ticks after the hole are recorded twice.

**Tests.** `a_named_recorder_fetches_the_ticks_between_its_own_and_those_that_were_copied_in`, on real processes, and `a_recorder_goes_back_to_a_hole_unless_the_world_has_its_ticks`.
