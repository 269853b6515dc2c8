# G125. An entity could not be commanded while a region that it had left was down

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** A truck was spawned in one region and drove into another group's. The first group's servers were then killed. `baton where` found the truck at once, in a healthy region.
But `baton send` and every gateway ended its commands as `unknown`, and blamed a region that had not answered. With the truck three regions away, two dead servers of four were enough.

**Cause.** A client sends a command to where it last knew the entity to be, or else to where the entity was born. It leaned on that region in four ways.

1. A new client asked only that region's group for the time, and signs nothing without it.
2. A client that had seen no block for minutes asked only that region and its neighbours how far the world had got, and signs nothing without that either. This one was found while fixing the others.
3. A search began only if the region was subscribed to and had stalled. One with no server in reach is sent nothing, and so was never subscribed to.
4. That search was made once, and only among the neighbours.

**Fix.** If the lists have been held back for a second, all servers are asked, and again every two seconds (`commands/canvass.rs`).
A region that cannot be reached counts as stalled. The search is repeated among all servers, after pauses that grow from one second to four (`commands/queue/stalls.rs`).
Stalls still start at most 16 searches in a tick. Those go to the queues that have had the fewest, so that the entities which really are in a halted region starve no other.

**Cost.** Such a command takes one to three seconds. A client whose commands wait for a halted region dials every server, and sends each at most one small search in a tick for as long as they wait.
A retirement that has already been sent to the halted region still waits for it, as it must.

**Tests.** `crates/client/tests/session/left_behind.rs` has one for each cause, one for a search that must be repeated, and one for the ration. All six failed before the fix.

**Attacked.** Two of the first cases pass on real processes: the truck next door with four servers dead, and three regions away with two. A gateway's first command took 1.1 s and 2.1 s. Reading found no fault in the fix.
