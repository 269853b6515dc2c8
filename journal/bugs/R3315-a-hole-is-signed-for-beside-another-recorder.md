# R3315. Beside a second named recorder, one still signs over a hole

**State:** fixed in part

**Found by.** A tester of the fixes to recorders. Format 11 does the same, and R3731 mended it only for a lone recorder.

**How it showed.** Ours stopped at tick 100, and was given a spare's parts from tick 600. It went on after those and signed, so the servers deleted the ticks between, within its hold. Only the other agency's recording had them.

**Cause.** `go_back` drops each hole that ends before the best recorder's tick, though the servers keep ticks for the worst.

**Fix.** It goes back to any hole that ends after its own last receipt, or after its naming if it has signed nothing. The hold is not looked at, since servers often keep more. A hole that has since been filled is forgotten.

**Left.** If the control plane is out of reach for the whole `--timeout`, it goes by the furthest tick that it last saw to be recorded, which may be the other's.

**Cost.** The ticks after the hole are recorded twice, also if the servers turn out to have dropped those in it.

**Tests.** `a_named_recorder_fetches_those_ticks_though_another_has_signed_for_them`, on real processes, and `a_hole_that_has_been_filled_is_forgotten`.
