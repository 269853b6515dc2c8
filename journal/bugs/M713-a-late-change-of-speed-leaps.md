# M713. A change of speed that the council finishes late takes effect in the past

**State:** open

**Found by.** A tester with liars, though it takes none.

**How it showed.** The council's servers were paused for 15 s as they voted on `speed 10`. When they woke, the other group played two minutes of the exercise at once. A late `start` or `resume` should do the same.

**Cause.** An entry dates its change, and one that has a polka is committed however old it is.

**A fix that was withdrawn,** for [M800](M800-a-late-entry-can-still-get-out.md). A seat that decides such an entry after its time logs it, and shows it only to the other seats. The next entry keeps the old schedule until a second after its own time, and begins the change there.
If that one is late too, it is withheld likewise, up to three in a row. A seat prevotes it only if it withholds the last itself. A seat that hears of the entry as ordinary news takes it, since somebody had it in time.
No vote or quorum changes, and no stored entry.

These were thought through, and not built.

| option | why not |
| --- | --- |
| Refuse a locked entry that has grown old | Another seat may have committed it, so the log could fork. |
| Let a second entry date the change | That one can be late in the same way. |
| Servers hold back a faster schedule that reaches them late, until an entry has moved its start up to the furthest frontier | A group that got it in time has played by it, and clients believe a certified entry at once. It needs a fifth rule of the clock, a mark in the entry, which is a new format, and the clock's model. |

**Test.** The one in `crates/server/tests/node/council.rs` that names M713 is expected to fail.
