# One rule for the chase: tried, and taken out again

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
