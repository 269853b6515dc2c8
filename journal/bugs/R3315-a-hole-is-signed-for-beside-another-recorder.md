# R3315. Beside a second named recorder, one still signs over a hole

**State:** open

**Found by.** A tester of the fixes to recorders. Format 11 does the same, and R3731 mended it only for a lone recorder.

**How it showed.** Ours stopped at tick 100, and was given a spare's parts from tick 600. It went on after those and signed, so the servers deleted the ticks between, within its hold. Only the other agency's recording had them.

**Cause.** `go_back` drops each hole that ends before the best recorder's tick, though the servers keep ticks for the worst.

**Proposed fix.** Go back to any hole that ends after this recorder's own last receipt, if that is within its hold.

**Tests.** `a_named_recorder_fetches_those_ticks_though_another_has_signed_for_them` is expected to fail.
