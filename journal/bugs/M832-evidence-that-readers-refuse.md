# M832. After a change of seats, readers refuse a true proof of a false block or a fork

**State:** open

**Found by.** A reader of the documents. `limits.md` says that evidence never expires, and `operating.md` that these two kinds are no longer shown.

**How it shows.** Servers [keep a true conviction](K32-a-true-conviction-lapses.md), but `baton status` does not show it, and exits with 0.

**Cause.** A retired key and f liars can sign the very same bytes against an honest server. A reader that first meets them after the change cannot tell when they were made.

**Fix.** None that looks at the proof alone, if a leaver is among its signers. The group would have to commit the proof's hash before it hands the seat over. That was not built, and a reader also still refuses a proof whose accusers all stay.

**Test.** `a_reader_can_check_a_true_conviction_after_a_change_of_seats` is expected to fail.
