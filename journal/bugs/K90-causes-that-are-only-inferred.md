# K90. Failures of the outside checks whose causes are only inferred

**State:** not reproduced

**Found by.** The outsider and the witness. [Their runs](../outside-runs.md) have each.

**None was run again.** A seed fixes their faults, but not the timing of an overloaded machine, so a pass would prove no cause. Each stays an inference.

| run | what failed | inferred cause | since then |
| --- | --- | --- | --- |
| 16104, 16105 | halts of 10 to 33 s under liars | each hold-up began the wait for a leader afresh | fixed as [L51](L51-a-silent-leader-among-mates-that-pause.md), which was staged on real processes |
| 65007 | 37 s to be whole | slow syncs while history was fetched | staged: 42 s with such syncs, and 10 s without. Only speed is lacking. |
| 18101 | `Missed` beside its entity | a waiting copy had expired | a wait lasts a long block more, since `aeda9600` |
| 18607 | commands counted as lost | the checker and the servers were of different builds | it held with matching ones |
| | 407 violations in a recording | two unreleased builds executed keys differently | released formats are checked against stored data |

**Tests.** None was added.
