# B746. A thing that left the world while the bridge was down stays

**State:** fixed

**Found by.** A tester of the bridges, on real processes.

**How it showed.** Its entity stayed at its old place, until its next event or for five minutes. `066d6f8d` does that too.

**Cause.** The greeting comes before the bridge adopts the entity, and `adopt` does not ask what was heard.

**Fix.** An adopted entity goes at once if its thing has been heard of and has no track.

**Tests.** `a_thing_that_left_the_world_while_the_bridge_was_down_is_removed`.
