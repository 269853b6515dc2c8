# M832. After a change of seats, readers refuse a true proof of a false block or a fork

**State:** open for a fork, and for a false block whose accuser has left

**Found by.** A reader of the documents. `limits.md` says that evidence never expires, and `operating.md` that these two kinds are no longer shown.

**How it shows.** Servers [keep a true conviction](K32-a-true-conviction-lapses.md), but `baton status` does not show it, and exits with 0.

**Cause.** A retired key and f liars can sign the very same bytes against an honest server. A reader that first meets them after the change cannot tell when they were made.

**Fix.** A proof of a false block stands while more than f of its accusers keep their seats, since one of those is honest. Servers already kept it by that rule, and readers now use the same (`Evidence::has_lapsed`).

**Left.** No fix looks at the proof alone, if it needs a leaver's signature. The group would have to commit its hash before it hands the seat over.
Taking the word of f+1 servers that hold it was rejected: one that missed the amendment may hold a forgery. A fork's rule also decides which blocks are valid, so it is unchanged.

**Tests.** `a_reader_can_check_a_conviction_whose_accusers_have_kept_their_seats` was seen to fail without the fix. `a_reader_can_check_a_true_conviction_after_a_change_of_seats` is expected to fail.
