# R801. A second branch gives back a key that the first has changed

**State:** open

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** An agency changed a stolen key in one branch. In another of the same moment, that key retired an entity.

**Cause.** A branch knows only its forebears' amendments. `baton branch` now warns, from a mark among the shared keys.

**To try.** Putting the new key in was tried on paper. The same command would then give another id before and after the change, so an agency that has lost the first branch's folder could not make it again. A refusal has the same fault.
The first branch's id in the mark would tell those cases apart, but a folder that has not heard of the change would still get another id.

**Tests.** `test_a_second_try_gives_back_no_key_that_the_first_has_changed`, which is expected to fail.
