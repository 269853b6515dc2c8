# C801. Trusted disks can lose a wide council's confirmed pause

**State:** fixed

**Found by.** A tester of lost disks, on real processes.

**How it showed.** Four seats of twelve were down while a pause was confirmed. The other eight lost their disks, and operators trusted as many as the manual says. A region then played on.

**Cause.** A trusted seat follows `faults() + 1` survivors, which is four. Only `seats - quorum + 1` of them, which is five, must include a witness.

**Fix.** A trusted seat sits only once that many seats have said that they remember, and prevotes an entry only after that many of those have, in that round (`Council::witnesses`).

**Why that is enough.** Nobody lies, there are n seats, and a quorum is q. Let an entry have q precommits in round r, and take the first polka for a rival in a later round.

1. Suppose that a trusted disk is in that polka, and take the one that started last. It followed n − q + 1 seats, each of which said after that start that it had all its votes. None has been trusted since, or it would have started later.
2. Those and the q signers are more than n, so one seat is both. It precommitted the entry, and prevoted the rival on the same disk. Its lock forbids that without an earlier polka for a rival, and there is none.
3. With no trusted disk in the polka, the two quorums share a seat, and the same holds.

A survivor that has the entry itself no longer votes at that height, so it leads nobody there.

**Cost.** Only a council whose seats are a multiple of three follows one seat more, and at f = 1 the smallest has twelve. No case that was promised halts: a quorum is at least 2f+1 of a council that bears f, so 2f lost disks leave enough.
Eight lost of twelve now halt the council until operators say `--accept-loss`. A seat for which they have said that, also with a region, counts as a survivor.

**Attacked.** A second reader played 24 such losses in made-up time, with restarts, a muted seat and lost messages. No rival entry got a precommit.

**Left.** What [K100](K100-trusted-disks-lose-blocks.md) leaves: the argument does not cover round r or earlier ones, if more disks are trusted than the council bears.

**Tests.** `a_wide_council_stays_halted_if_its_survivors_may_all_have_missed_an_entry` and `trusted_seats_of_a_wide_council_do_not_outvote_the_one_survivor_that_has_a_lock` were seen to fail without the fix.
The model has six seats in `a_trusted_seat_of_a_wide_council_must_follow_a_part_of_every_quorum`, and finds the old rule's loss in 14 steps.
