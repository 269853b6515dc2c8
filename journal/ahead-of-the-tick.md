# Agreeing ahead of the tick

**The problem.** A verdict must come at a later tick than its release, so a handoff takes 50 ms plus the time from a tick
being due until a client holds it. Only that second part can be shortened. Done plainly it is two executions, three syncs
and three hops.

| design | after the tick is due | commit |
| --- | --- | --- |
| A. Propose when due | everything | not built |
| B. Propose 6 ms early; nobody votes until the tick is due | two syncs, two hops | a459de5 |
| **C. Propose 13 ms early and prevote 8 ms early; sign and sync the precommit, and hold it until the tick is due** | one hop | 40170a2 |

The rule that we began with was that no replica votes for a tick that is not due. What it protects is that the world never runs
ahead of the clock, and holding the precommit protects that as well: a commit needs f+1 honest ones.

`baton run scenarios/evacuation.toml --set duration_s=20`, alternately, on a quiet 32-core machine (C then led by 14 ms):

| | handoff p50 | handoff p99 | tick lag p99 | command p99 | cores |
| --- | --- | --- | --- | --- | --- |
| B | 57.4, 57.2, 57.1 | 62.2, 61.4, 61.7 | 12.2, 11.4, 11.6 | 74.1, 73.0, 74.4 | 4.94, 4.74, 4.79 |
| C | 53.3, 53.4, 53.4 | **57.3, 57.4, 57.3** | 7.3, 7.4, 7.3 | 83.0, 81.0, 84.5 | 4.84, 4.91, 4.91 |

**The choice** is C: the handoff is the number that matters, and the disk is now off its path altogether. What is left after
the tick is due is 40 servers and 80 clients all checking signatures at once on 32 cores.

**What it costs.** Commands must reach the leader earlier. Of the 9 ms that they lost above, about 6 were a mistake of the
client's, whose lead settled where 2% of commands missed their tick, just enough to reach the 99th percentile. With that
mended they take 77 ms. The proposal has since lost its sync, and is made 11 ms early (`cores.md`).

**Wrong guesses.**

- The earlier the better? No. A neighbour's batch of tick s leaves when s commits, and a proposal for s+1 that is built before it
  arrives costs those crossings a whole tick. So the lead shrinks as the round trip grows (`timetable.rs`).
- Sending the precommit and committing in one turn seemed free. It made every mate wait while we committed twenty regions, and
  the simulator, which holds each certificate against the votes that it has seen on the wire, objected. Now precommits leave first.

**On a 30 ms network** three hops and three syncs take just over a tick, so blocks follow each other without a pause, and now and
then hold two ticks. That met the bound at once (p99 187 ms with B), so a pipelined engine was not built. [polka](polka.md) tells what came next.
