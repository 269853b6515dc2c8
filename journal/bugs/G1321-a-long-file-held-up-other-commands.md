# G1321. A long file held up its gateway's other commands

**State:** fixed

**Found by.** Trials of [shapes](../shapes.md).

**How it showed.** While a gateway uploaded a million points, a small drawing through it timed out after 10 s as `unknown`, and a spawn in that region took 5 s.

**Cause.** All 122 uploads were issued at once, and a client's commands for one region go in order.

**Fix.** Four uploads are under way at a time.

**Tests.** `test_a_long_file_lets_other_drawings_pass`.
