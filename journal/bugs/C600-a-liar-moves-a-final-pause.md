# C600. A liar could move a pause that had been called final

**State:** fixed

**Found by.** Reading, when [the one vote](../one-vote.md) was built. It was then written down as a limit.

**How it showed.** `baton clock pause` named a tick and no region. Later the clock leapt by a block or two, so a snapshot or a branch of that tick lacked the last ones.

**Cause.** Among four seats, two signatures level the clock, and one of them may be a liar's. The answer overlooked the honest one in three ways:

1. Its server was silent, and the other three were taken to be enough.
2. It had restarted, and its proposal had left before it was logged.
3. Its block had lost its height, and a server told only of the open one. In a larger group, a polka for such a block was overlooked too.

**Fix.** A pause is final only once all four have ruled out that they ever backed a block beyond it. See [final-pause](../final-pause.md).

**Tests.** The scripts in `final_pauses.rs`, and `a_pause_is_final_only_once_all_four_have_ruled_out_a_vote_beyond_it`. Their planted bugs are in `final-pause.toml`.
