# S1002. After a storm, a council that needs a locked seat takes up to half a minute to decide

**State:** fixed

**Found by.** A sweep of the simulator.

**How it showed.** Seeds 10000003000940000030 and 10000003000940000208. The world was still paused 15 s after the healing. With more time both pass: the clock is back at real time after 17 and 18 s.

**Cause.** In both, some seats had locked on a change in the storm, one seat was dead, and the height had failed for seven or eight rounds. The others overlook such an overdue change for some rounds, so that it cannot take effect in the past ([M713](M713-a-late-change-of-speed-leaps.md)).
With a seat dead no fresh entry can win, so those rounds are lost. They are long, since each round waits 300 ms more for its proposal than the last. And the count begins anew at a restart: here `baton trust-disk`, 3 s after the healing.

Two more seeds have councils of ten, in which three seats were liars or gone. Neither was run beyond the judge's 15 s.

- In 3000950000397 four seats were locked on a resume at 1.96x, and three overlooked it up to round 8. It was decided 14 s after the healing, too late for the change back to real time. So "the world is running at 1.96x" is the speed that was signed for.
- In 10000003000950000192 six seats prevoted the locked entry in rounds 8 to 10, and seven were needed. The seventh had been restarted by `baton trust-disk`, and overlooked it. So the world was still "interrupted by an outage".

With one seat locked, one dead and the rest restarted, in made-up time, for four choices of those seats:

| rounds had failed for | the council decides after |
| --- | --- |
| 3 s | 3 to 8 s |
| 13 s | 9 to 13 s |
| 33 s | 7 to 29 s |
| 63 s | 20 to 28 s |

| thought through | why not |
| --- | --- |
| Count the rounds from the polka's own | The seats would give way at once after any storm, and the clock would leap. That is a wrong answer, and this is a delay. |
| Prevote nothing at once when the overlooked entry is proposed again | It saves one or two waits of about 3 s. The dead seat's round and the waits for its votes stay, so the worst case is still over 15 s. |

Neither was built.

**Fix.** Seats wait for [an unlock](../unlock.md), for two rounds and 2 s, and no longer for up to eleven rounds.

**Tests.** `a_council_that_needs_its_locked_seat_decides_within_15_s_of_the_end_of_a_storm` failed before.
