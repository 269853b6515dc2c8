# M832. After a change of seats, readers refuse a true proof of a false block or a fork

**State:** fixed

**Found by.** A reader of the documents. `limits.md` says that evidence never expires, and `operating.md` that these two kinds are no longer shown.

**How it shows.** Servers [keep a true conviction](K32-a-true-conviction-lapses.md), but `baton status` does not show it, and exits with 0.

**Cause.** A retired key and f liars can sign the very same bytes against an honest server. A reader that first meets them after the change cannot tell when they were made.

**Fix.** A proof of a false block stands while more than f of its accusers keep their seats, since one of those is honest. Servers already kept it by that rule, and readers now use the same (`Evidence::has_lapsed`).

**Second fix.** A server that learns of an amendment drops a proof that it verified after that was enacted ([K32](K32-a-true-conviction-lapses.md)). So `baton status` takes the word of f+1 holders, if each also reports that it sits in the region's newest roster.
It names the proposer as a `LIAR`, exits with 3, and says `ATTESTED`, since it has verified nothing itself. The cost is K32's: with a retired key and f liars, one server whose clock is behind by more than it has been away can have an honest server attested.
A fork is not treated so, since a server keeps a forged one if it has already severed the border.

**Left.** No fix looks at the proof alone, if it needs a leaver's signature. The group would have to commit its hash before it hands the seat over.
The word of any f+1 holders is not enough: one that missed the amendment may hold a forgery. A fork's rule also decides which blocks are valid, so it is unchanged.

A tester of the second fix found two gaps in it. `baton status` names no liar from when the accuser's replacement is enacted until the region has adopted it, since the proof lapses at the first and the holders count only from the second.
That lasts until the newcomer has its seat, and so throughout a pause (3 runs of 3). The exit code stays 3 meanwhile, for the handover.
And after a second replacement the liar is forgotten. By reading, that is when at most f holders are left in the seats, since a newcomer takes no lapsed proof.
The first needs a report to say which amendments its server knows of, and the second needs a newcomer to take the word of f+1 mates, and to store and report that. Both change the protocol, so neither was built.

**Tests.** `a_reader_can_check_a_conviction_whose_accusers_have_kept_their_seats` was seen to fail without the fix. `a_liar_stays_known_when_its_accuser_leaves_if_an_honest_server_in_the_new_seats_says_so` and `a_proof_that_needs_a_leavers_word_convicts_nobody_but_is_noted` were seen to fail without the second, each with its own half of it taken out.
On real processes, with a liar and two of its mates replaced, `baton status` exited with 0 before that fix and with 3 after. `a_reader_can_check_a_true_conviction_after_a_change_of_seats` is expected to fail.
So are, for the two gaps, `a_liar_stays_known_while_a_pause_keeps_its_accusers_seat_from_being_handed_over` and `a_newcomer_takes_over_a_true_conviction_so_that_it_outlasts_a_second_change_of_seats`.

**In format 11.** The council logs each conviction ([convictions](../convictions.md)), and `ATTESTED` is gone. A proof that it first sees after the signers have retired "cannot be verified", which is [a limit](../../docs/limits.md#what-cannot-be-told-apart).
Tests: `crates/server/tests/node/convictions.rs`.
