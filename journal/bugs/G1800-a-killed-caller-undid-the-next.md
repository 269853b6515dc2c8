# G1800. The last write of a killed program undid one of the next

**State:** fixed

**Found by.** It is what the fix of [G1234](G1234-a-restarted-gateway-forgets-given-up-calls.md) left. It was then shown on real processes.

**How it showed.** A Python program was killed while a link delayed its removal of a key. The next program's command for that entity was confirmed, and the removal then erased it. That needed no second gateway, and a killed `baton send` did the same.

**Cause.** What a caller had left in doubt was only in its memory.

**Fix.** A caller writes its last tick down first, in a file that it keeps locked while it lives. [The journal](../killed-callers.md) has the options.

**Tests.** `tests/test_killed_callers.py`, whose five cases on real processes all failed before, and `only_the_files_that_nobody_holds_count_and_those_with_no_call_are_removed`.
