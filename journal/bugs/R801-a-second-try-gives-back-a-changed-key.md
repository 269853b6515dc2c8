# R801. A second branch gave back a key that the first had changed

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** An agency changed a stolen key in one branch. In another of the same moment, that key retired an entity.

**Cause.** A branch knows only its forebears' amendments.

**Fix.** The mark among the shared keys names the new key, and `baton branch` puts that in. It stops at a branch that has been made with these keys before, so a lost folder can be made again with its id.

**Cost.** An agency that has not heard of the change gets another id, as it does when it lacks one of the parent's amendments. The command names the file that it needs a copy of.

**Servers.** A retired server's mark names the server of its own agency that took its seats. The next branch lists that one, gives it the seats and retires the leaver.
Seats that went to another agency may not fit this branch's groups, and an heir that is not its agency's next server would not find its key's file. Then the leaver stays, with a warning.

**Tests.** `test_a_second_try_gives_back_no_key_that_the_first_has_changed` and `test_a_second_try_gives_no_seat_to_a_server_that_the_first_has_replaced`, of which the second was seen to fail without its fix.
`test_a_second_try_gives_no_seat_to_a_server_whose_heir_does_not_fit` is expected to fail.

**In format 11.** A retired server with no seat stays retired. One with seats and no heir that fits is refused, until `--heir` names its agency's next server or one that is listed (`commands/branch/heirs.rs`).
An agency accepts only its own key for its own server. The test that was expected to fail now demands the refusal, and then the branch.
