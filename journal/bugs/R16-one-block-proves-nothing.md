# R16. After a stall, a stream asked for one block that it could not believe alone

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 3000000001900 the commander was told, during the storm, that region 0 keeps nothing from before tick 757, and a command ended as unknown.
That was true: it needed tick 686, and the region was at 870 and kept 42. But it was avoidable. One honest replica had answered its request for that block three times.
Seed 3000000001528 ended the observer's stream at `11ed405` from the same state: it awaited tick 315, which only one honest present replica and the leaver had.

**Cause.** The block was of a roster that had since been changed, so it needs its child or f+1 present replicas as witnesses (`feed/doubts.rs`).
After a second's stall, a stream asked each replica for the next block alone (`Request::Await`), so no child came. And there was no second witness:
one replica was down, one lied, and the newcomer had not caught up. The leaver kept the region going, but is not asked.

**Fix.** A replica is subscribed to as soon as its awaited block comes, whether or not that can be believed yet. The others are still awaited, so a liar cannot take their place with a false one. Both seeds pass.

**Cost.** Across a change of seats, several replicas may begin to send one backlog.

**Tests.** `after_a_stall_one_replica_is_enough_to_read_on_across_a_change_of_seats`.

**Attacked.** 800 new long storms ended one stream, and that was the simulator's fault ([R40](R40-simulator-cut-off-its-observer.md)).
