# R801. A second branch gave back a key that the first had changed

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** An agency changed a stolen key in one branch. In another of the same moment, that key retired an entity.

**Cause.** A branch knows only its forebears' amendments.

**Fix.** The mark among the shared keys names the new key, and `baton branch` puts that in. It stops at a branch that has been made with these keys before, so a lost folder can be made again with its id.

**Cost.** An agency that has not heard of the change gets another id, as it does when it lacks one of the parent's amendments. The command names the file that it needs a copy of.
Only agencies' keys are marked. A server that one branch has replaced must be replaced in the next too.

**Tests.** `test_a_second_try_gives_back_no_key_that_the_first_has_changed`.
