# M242. A group that is far behind the clock stops within its lease if the council is silent

**State:** open

**Found by.** [The clock's model](../clock-model.md) as a limit, and a reader as a case of promise 29.

**How it showed.** A world at ten times real time was two minutes behind, and still committing. The council fell silent. The groups played up to the tick that was due at its last entry, and stopped there, well inside their lease. Format 8 played on.

**Cause.** Without the council, the only sign that the world moves is a frontier whose tick fell due less than `outage_s` ago. A group that is further behind has none, and so looks like one that is back from an outage.

**Fix.** None was tried. A server could go by when it last saw a new frontier, as format 8 did. But a liar can then dole out old commits through an outage, and that rule bred M22 and M137. Nothing is lost, and the world waits as interrupted.

**Cost.** None.

**Tests.** Expected to fail: `a_world_that_is_far_behind_plays_on_under_its_lease`.
