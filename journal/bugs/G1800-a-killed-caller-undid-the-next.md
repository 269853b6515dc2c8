# G1800. The last write of a killed program undid one of the next

**State:** fixed

**Found by.** It is what the fix of [G1234](G1234-a-restarted-gateway-forgets-given-up-calls.md) left. It was then shown on real processes.

**How it showed.** A Python program was killed while a link delayed its removal of a key. The next program's command for that entity was confirmed, and the removal then erased it. That needed no second gateway, and a killed `baton send` did the same.

**Cause.** What a caller had left in doubt was only in its memory.

**First fix, since removed.** A caller writes its last tick down first, in a file that it keeps locked while it lives. [The journal](../killed-callers.md) has the options.

**Tests.** `tests/test_killed_callers.py`, whose five cases on real processes all failed before.

**What that left.** The file helped only programs that share a state folder. So the loss remained from another machine, container or user, on Windows, and after a power cut, until the killed program's last tick, which is usually 15 s of play.
That was called a limit.

**Fix.** [Regions refuse the old write](../order-of-writes.md), and that entry has the costs and the other tests. `test_a_killed_program_undoes_no_write_from_another_machine` failed before, with `is killed in the call`.
