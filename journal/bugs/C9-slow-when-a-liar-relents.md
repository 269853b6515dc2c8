# C9. A halted group is slow to go on when its liar relents

**State:** open

## How it showed

One server of four was down, and a liar voted against every block for an hour. Then the liar began to vote for blocks. The group committed 31 s later, where it takes under 3 s if the missing server returns.
Nothing is lost. It takes more than f faults for the whole halt.

## Cause

Timeouts grow with the round, and [start again](C7-slow-to-resume.md) only when a seat votes after a lap of silence. The liar was never silent.
By the code, the same wait follows if the missing server has already come back four times at this height without a commit, as in a crash loop.

## Fix

None yet. The liar has already voted in the round in which it relents, so its mates can learn nothing until that round's timeouts have run out. To them its votes for no block look just like those of an honest mate
that the proposal reached too late, and for that one timeouts must grow without bound. A limit on them would trade this wait for a lasting halt on a slow network.

Not tried: counting a seat's restart as a return. That would cover a liar that is mended by its operator, though not one that changes its mind.

## Cost

None.

## Tests

`a_group_that_is_halted_for_an_hour_goes_on_within_three_seconds_when_its_liar_relents` is expected to fail.
