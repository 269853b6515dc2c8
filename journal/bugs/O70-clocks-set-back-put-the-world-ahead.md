# O70. Clocks that are set back put the world ahead for good

**State:** fixed

**Found by.** The witness, in seed 96017. It came with the council, so no release has it.

**How it showed.** Five servers of six had their clocks set back by 3 s, for 8 s. Within a second the schedule leapt 56 ticks ahead, though no agency had signed anything.
Once the clocks were right, ticks came 2.8 s earlier than the agencies had ordered, to the end of the run. That broke promise 40. Nothing was lost, and no read was wrong.
The documents let more than f wrong clocks make ticks early or late by as much as they are wrong. These were slow, and the ticks were early after they had been put right.

**Cause.** By a clock that has just been set back by over 2 s, the newest commit is ahead of the schedule (`ClockEntry::is_behind`). The council takes that for a region that has missed a change, and levels the clock with it.
It may do so up to `level_max`, so for about a lease after a change of a running clock. [M241](M241-a-backdated-entry-made-a-leap.md) stopped one proposer from doing this, and not a quorum whose clocks agree.

**To repeat it,** make a world with `baton init town --grid 2x2`, and run its four servers with the witness's `wrong_clock.rs` preloaded. Start, pause and resume the clock.
Then set some clocks back for 14 s, put them right, and compare the tick of `baton clock` with the time that has passed. Each row is one run:

| commit | clocks set back | by | ticks gained |
| --- | --- | --- | --- |
| b42098a4 | 1 | 3 s | 0 |
| b42098a4 | 2 | 3 s | 0 |
| b42098a4 | 3 | 3 s | 55 |
| b42098a4 | 4 | 3 s | 60 |
| b42098a4 | 4, from 35 s after the resume | 30 s | 601 |
| b42098a4 | 4, with no pause before | 30 s | 0 |
| e413bbb5 | 4 | 3 s | 56 |
| 89dbdb8d | 4 | 3 s | 0 |
| 066d6f8d | 3, and 4 | 3 s | 54, and 60 |
| bb1209c0, where the fix was first built | 3, and 4 | 3 s | 0, and 0 |
| bb1209c0, where the fix was first built | 4 | 30 s | 0 |

**Fix.** The time alone no longer makes a leap. The tick must be beyond the schedule's end, or a server must have **overrun** it: it had played that tick when it heard of a change that put it off.
That compares two schedules, and reads no clock. The server logs it before the entry, since a group may restart before the council hears of it. An upgrade logs it too, for a disk that comes late.
The model never had the bug, because its crew asks for a leap only as it hears an entry. Without that rule (`AnyoneAsksForLeap`), it finds this leap.

| option, thought through and not built | why not |
| --- | --- |
| An entry's time never falls. | Entries are ten seconds apart, so a step of 3 s goes unseen. And one entry by fast clocks would date all later ones. |
| Each seat goes by the latest time that it has read. | A machine often gets its wrong time as it boots. |
| Leap, and then stand still until the old schedule gets there. | After a pause and a resume that a group really missed, the world would stand for up to a lease. |

**Cost.** One record of the log for a change. A group that played early because more than f of its clocks were fast now always waits for the schedule.

**Left.** While a quorum's clocks are set back, a leap that is really called for is dated by those clocks. A liar could also claim an overrun, until [M3051](M3051-one-servers-word-raced-the-clock.md).

**Tests.** `clocks_that_are_set_back_after_a_change_leave_the_schedule_as_it_was`, `a_group_that_restarts_once_it_has_heard_what_it_missed_is_still_levelled`,
`a_leap_is_not_made_again_when_the_time_is_set_back_to_before_it`, `a_council_whose_clocks_are_set_back_does_not_leap_to_a_tick_that_was_due`.
