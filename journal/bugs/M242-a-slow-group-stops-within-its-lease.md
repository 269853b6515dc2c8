# M242. A group that is far behind the clock stops within its lease if the council is silent

**State:** fixed

**Found by.** [The clock's model](../clock-model.md) as a limit, and a reader as a case of promise 29.

**How it showed.** A world at ten times real time was two minutes behind, and still committing. The council fell silent. The groups played up to the tick that was due at its last entry, and stopped there, well inside their lease. Format 8 played on.

**Cause.** Without the council, the only sign that the world moves is a frontier whose tick fell due less than `outage_s` ago. A group that is further behind has none, and so looks like one that is back from an outage.

**Fix.** Such a group's servers sign the time, and f+1 of their signatures prove that it was committing. [The council's entry](../council.md#sightings) has the options.

**Cost.** None while the council sits or the regions keep up. Otherwise one signature for each server, and one small message for each contact, six times in `outage_s`.

**Tests.** `a_world_that_is_far_behind_plays_on_under_its_lease` and the four after it, and `each_rule_of_a_sighting_is_needed` in the model.
