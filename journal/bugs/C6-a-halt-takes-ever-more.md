# C6. A halted region takes ever more time and memory

**State:** fixed

**Found by.** The review of `b7cb232`.

## How it showed

With one server down and a liar voting against every block, rounds went on and nothing of them was dropped. After 11 minutes a turn took 5 ms, and 100 of the liar's outlines took 37 MiB.

## Cause

Each turn counted every vote against every other. Votes, outlines and blocks were kept until the height ended, and the driver kept its own copy of the votes.

## Fix

Quorums are noted as they form. Old blocks and votes are dropped (`vote_set/forgetting.rs`), and the driver is then renewed as after a restart.

No block that is needed can go. The driver locks only on this round's proposal, which is kept. A block that may be decided is the lock of f+1 honest replicas, which keep it and have it on disk.
A block is proposed again only if it is held. A decided block is kept, or fetched from those that are locked on it.

## Cost

Two votes that contradict each other no longer convict their signer if they arrive more than two laps of the seats late.

## Tests

`a_turn_takes_little_time_however_many_rounds_the_height_has_had`, `what_a_liar_proposed_many_rounds_ago_is_not_kept`, `a_lock_and_its_block_outlast_the_votes_of_their_round`,
`a_group_that_is_halted_for_an_hour_holds_no_more_votes_and_goes_on_within_three_seconds`

**Attacked.** Some 4,500 random stories of long heights at f = 1, 280 at f = 2 and 60 at f = 3, with restarts, lost and late messages, and liars that tell each replica something else, broke no lock, made nobody sign twice, and all ended.
A few stay as `no_lock_is_broken_and_no_group_halts_in_long_heights_with_liars_and_restarts`, which fails if a renewed driver loses its lock. The first two tests above were seen to fail without the fix.
