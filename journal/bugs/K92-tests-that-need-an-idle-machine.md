# K92. The outsider's and the demo's tests fail on a busy machine

**State:** open, in the tests alone

**Found by.** Readers of [W46](W46-witness-excused-unknowns.md), [W50](W50-a-test-pressed-a-button-too-soon.md) and [W80](W80-a-slow-liar-was-excused.md).

**Cause.** Both judge real time. Servers allow a leader twice their own delay, so on a busy machine the outsider cannot tell a liar of 120 ms from an honest leader. The demo's test needs a world that keeps up.

**Fix.** None. A second try with a slower liar was taken out in W80, since it hid breaches. `make test` runs the outsider last and alone.

**Tests.** None.
