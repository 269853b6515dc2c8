# T800. A damaged recording made a row unknown, though the servers had its answer

**State:** fixed

**Found by.** A tester of directing an exercise, by reading.

**How it showed.** With `--recording`, the row ended as `unknown`. Without it, it was `applied`.

**Cause.** The search gave up at the recording's error.

**Fix.** It asks the servers for the rest, and gives that error only if they lack it too.

**Tests.** `a_damaged_recording_hides_no_answer_that_the_servers_have`.
