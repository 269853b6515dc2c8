# C7. After a long halt, a healed group takes ten seconds and more to resume

**State:** fixed

**Found by.** The review of `b7cb232`.

## How it showed

A liar voted against every block while one server was down, and fell silent as that server came back. After a halt of ten minutes the group took 10.4 s to commit.

## Cause

Timeouts followed the round's number, though those rounds had failed for want of a vote and not of time.

## Fix

Timeouts start again when a seat votes after a lap of silence (`agreement/vote_set/waiting.rs`). Each seat can do that four times at a height, so that in the end they still grow without bound.
A halt that ends in another way, as when a liar begins to vote for blocks, is [C9](C9-slow-when-a-liar-relents.md).

## Cost

A liar can set the timeouts back four times, and so delay a height that needs long ones.

## Tests

`a_group_goes_on_as_soon_as_it_can_however_long_it_was_halted`, `a_group_goes_on_as_soon_as_a_server_returns_though_its_liar_has_feigned_proposals`,
`a_group_that_is_halted_for_an_hour_holds_no_more_votes_and_goes_on_within_three_seconds`

**Attacked.** A liar cannot use up an absent mate's four returns with votes that it has kept back: returns are more than a lap apart, and votes are refused after four laps, which leaves room for three.
A halt that ends because the liar relents was still slow, which is [C9](C9-slow-when-a-liar-relents.md). The older test's returning server must again catch up a block, as it had to at first.
