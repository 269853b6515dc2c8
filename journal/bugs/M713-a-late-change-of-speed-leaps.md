# M713. A change of speed that the council finishes late takes effect in the past

**State:** fixed, but for [M800](M800-a-late-entry-can-still-get-out.md)

**Found by.** A tester with liars, though it takes none.

**How it showed.** The council's servers were paused for 15 s as they voted on `speed 10`. When they woke, the other group played two minutes of the exercise at once. A late `start` or `resume` should do the same.

**Cause.** An entry dates its change, and one that has a polka is committed however old it is.

**Fix.** A seat that decides such an entry after its time logs it, and shows it only to the other seats. The next entry keeps the old schedule until a second after its own time, and begins the change there.
If that one is late too, it is withheld likewise, up to three in a row. A seat prevotes it only if it withholds the last itself. A seat that hears of the entry as ordinary news takes it, since somebody had it in time.
No vote or quorum changes, and no stored entry.

**Cost.** Such a change is confirmed 0.7 s later, and begins 1.7 s later. It is carried and not refused, however late, since another seat may have confirmed it. The clock's model does not have this rule.

These were thought through, and not built.

| option | why not |
| --- | --- |
| Refuse a locked entry that has grown old | Another seat may have committed it, so the log could fork. |
| Let a second entry date the change | That one can be late in the same way. |
| Servers hold back a faster schedule that reaches them late, until an entry has moved its start up to the furthest frontier | A group that got it in time has played by it, and clients believe a certified entry at once. It needs a fifth rule of the clock, a mark in the entry, which is a new format, and the clock's model. |

**Tests.** `late_changes.rs`. The first of them was expected to fail.

**Attacked.** A tester of the clock found that an entry was not withheld once a planned pause had begun, since both schedules then stand at one tick. That tick's times are now compared:
`a_faster_speed_is_overtaken_from_its_time_on_though_a_planned_pause_has_begun`.
