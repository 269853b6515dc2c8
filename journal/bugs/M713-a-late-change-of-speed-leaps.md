# M713. A change of speed that the council finishes late takes effect in the past

**State:** open

**Found by.** A tester with liars, though it takes none.

**How it showed.** The council's servers were paused for 15 s as they voted on `speed 10`. When they woke, the other group played two minutes of the exercise at once. A late `start` or `resume` should do the same.

**Cause.** An entry dates its change, and one that has a polka is committed however old it is.

**Fix.** None yet. These were thought through, and none was built.

| option | why not |
| --- | --- |
| Refuse a locked entry that has grown old | Another seat may have committed it, so the log could fork. |
| Let a second entry date the change | That one can be late in the same way. |
| Servers hold back a faster schedule that reaches them late, until an entry has moved its start up to the furthest frontier | The likeliest. But a group that got it in time has played by it, and clients believe a certified entry at once. It needs a fifth rule of the clock, a mark in the entry, which is a new format, and the clock's model. |

**Test.** `a_change_of_speed_that_the_council_finishes_late_retimes_no_tick_that_was_played` is expected to fail.
