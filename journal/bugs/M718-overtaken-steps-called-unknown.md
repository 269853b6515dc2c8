# M718. The overtaken rest of a change was called unknown

**State:** fixed

**Found by.** A tester of the upgrade, on real processes.

**How it showed.** After another amendment had taken the number of a relocation's next step, `amend submit` exited with 3 and said to submit it again. A script that did so never ended.

**Cause.** Every error of a later step was called unknown.

**Fix.** A step whose number another amendment has is refused, with exit code 2.

**Tests.** `a_move_whose_rest_another_amendment_has_overtaken_is_not_called_unknown`.
