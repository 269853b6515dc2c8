# The chase: one rule was taken out again, and the guesses got proofs

**Problem.** [Catching an entity that keeps crossing](one-copy.md#catching-an-entity-that-keeps-crossing) rests on guesses: its way in, its lap, and when to call a wait off.
They bred M221, G205, O21, G301 and G302, and [O31](bugs/O31-a-late-client-never-catches-a-circling-entity.md) is open.

**The rule that was built.** After each crossing but the first, copies wait for twice as long as the chase has lasted. They await the entity from any of its last four regions, and nothing is called off.
The commit is "Replace the chase's heuristics by one rule". **It was reverted, because it failed the simulator.**

## What was tried

These are the ticks of each run's slowest command, in made-up time: median, 90th percentile and worst. Each column has 225 runs of one command a tick, with stays of 1 to 60 ticks and uplinks of 1 to 700 ms.

| a copy waits | for a patrol | for one that then parks | the client's tests |
| --- | --- | --- | --- |
| by the present heuristics | 21, 63, 94 | 20, 57, 108 | pass |
| as long as the chase has lasted, from its list's date | 20, 66, 153 | 25, 65, 102 | a stream on a small budget falls behind |
| twice as long | 19, 58, 153 | 25, 121, 169 | pass, but followers wait in vain a second time |
| twice as long, from the last crossing | 20, 68, 153 | 25, 72, 112 | pass |
| twice the longest time between catches | 19, 57, 179 | 20, 59, 112 | that stream falls behind |

Two earlier forms never ended. In one, a wait in vain counted as a miss, and so kept the chase going. In the other it began the chase afresh, and so the waits never grew.

With the fourth row, all the simulator's standard seeds passed but 1000000031835, in which a town's command took 2.8 s.

Then three things were changed at once, for O31. A waiting copy took an entity that had come in while it travelled. Copies went one region ahead round a corner. And they no longer went to where the entity was known to be live.
O31's test passed, and so did both seeds of [G303](bugs/G303-a-backlog-on-a-tiny-budget.md). But 19 standard seeds ended with commands unanswered. That was not traced.
The third change is the first suspect, though that run also had a newer `group` and a longer introduction.

## What was learnt

Most long waits, and O31, have one cause. A copy that comes just after its entity waits beside it for a whole lap, because a region does not keep from where an entity came.

## What answers prove

The guesses stayed, and format 12 gave them what they lacked. That mends [G163](bugs/G163-free-for-only-a-moment.md), [G1001](bugs/G1001-a-refused-rider-is-missed.md), [G1103](bugs/G1103-a-far-command-misses-a-shuttling-rider.md) and most of [G303](bugs/G303-a-backlog-on-a-tiny-budget.md).
No message changed, and a command still has one copy outstanding.

1. **A copy waits for its list's whole life,** unless it is called off. A shorter wait could end before a late list was played, and so miss an entity that was there. That is what broke the outsider's C4 in the first fix of G1001.
2. **The chase does not lapse while a release is open.**
3. **An answer shows a move that no notice has.** From the region in which the entity was last live, `Missed`, `NotHere` and `Awaited` each say that it has left. After two moves, copies wait where it was last seen.
   `NotHere` counts only for a copy that took over three ticks. At first it always did, so one crossing counted twice, and a town's command waited 2 s in vain in seed 1000000000100.
   Leaving the count to the search mended that too, but failed the rider on a shuttle.
4. **A return with no notice is a refusal.** That is `Missed` where it was live before the pin, or a search that finds it back in the source of its release.
5. **A refused entity is awaited for 200 ticks,** where it was 32. `Awaited` starts a search, and the wait is called off when the entity is seen elsewhere.

| tried | result |
| --- | --- |
| "after two misses, always wait", with no guesses | at most 800 ticks in 15 cases, but six tests and two seeds failed |
| 2 and half of 4, with `Missed` as the only proof of a move | all 15 cases were answered, the worst in 1,900 ticks |
| all five | a rider on a shuttle takes at most 377 ticks in ten other cases |

On the least budget, lists were also made longer. These are the median recoveries of G303's seeds with all five rules, in eight takes each. The first seed's lists hold two commands in any case.

| least size of a full list | 3000085008001 | 3000503100317 | 3000503100461 |
| --- | --- | --- | --- |
| 128 bytes, as before | 90 s | 136 s | 58 s |
| 512, which was chosen | 90 s | 110 s | 51 s |
| 1,024 | 90 s | 108 s | 47 s |

A list of 1,024 bytes takes that budget about 70 ticks, so a second client's list would often expire behind it.

**Cost.** More copies wait. Each is about ten bytes longer, takes a forgery that comes in ([A21](bugs/A21-an-id-that-two-entities-have.md)), and holds its command if its region halts ([K45](bugs/K45-a-command-waits-for-its-copy.md)).
An entity that never comes back, and stays for less than a round trip, still outruns any single copy.
