# M800. A change that the council finished late can still get out

**State:** open

**Found by.** Reading the fix of [M713](M713-a-late-change-of-speed-leaps.md).

**How it shows.** The council halts between its precommits and its decision on a faster speed or a resume, and then one of these happens:

- A lying seat passes the late entry on, or the entry also changes the members. The world plays the ticks since its time at once, as in M713.
- One seat had finished in time, and it and all that heard from it are cut off while the others finish. They put the change off. A group that has played by it is levelled, and its ticks get later times. This case came with the fix.
  The simulator's seed 10000000607 fails by it: one seat had a step in force, a client saw that, and the other three put it off. The judge was left as strict as it was.

**Cause.** A certificate does not show when it was complete. Its last precommit may be a liar's, or may have reached one seat only.

**Tried.** A second certificate, which says that the first came in time, can be late in the same way. If every server and client judged lateness for itself, each that had been cut off would refuse a sound change.

**Test.** `a_lying_seat_cannot_put_a_late_change_in_force` is expected to fail.
