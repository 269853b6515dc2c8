# G2143. A command waited for 100 ticks where its entity no longer came

**State:** fixed

**Found by.** Seed 3000000183035 of the simulator, which [once left two commands unanswered](../blocks-without-ticks.md). Its luck has changed since, and it passes in 91 takes of 91. The slowest of those was traced.

**How it showed.** Three commands were answered 9 s after all the others. The world has 10 ticks a second, and its regions needed 4 s to catch up, so little was left of the 15 s that the judge allows.
That this was the first failure too is likely, and not proven.

**Cause.** Their copies waited for a vehicle in region 1, which it had just left. It then shuttled between regions 3 and 4. A wait was called off only if its entity came to rest or was refused, so this one ran its whole course.

**Fix.** A wait is also called off once its entity has made a whole lap without entering that region (`client/src/commands/lap.rs`). That take then recovered in 6.8 s, where it had needed 15.3.
In the test below, the slowest command takes 82 ticks, where it took 118.

**What lost.** The first rule took any two equal crossings for a lap. But a client that reads late misses crossings, and 6 of 120 random chases round a corner were then slower, one by 20 ticks.
So a gap in the crossings now begins the lap afresh, and all 120 take exactly as long as before.

**Tests.** `a_wait_is_called_off_once_its_entity_has_made_a_lap_elsewhere`, and two in `lap.rs`.
