# M715. A liar can move a pause that was called final

**State:** fixed

**Found by.** Reading, when [the one vote](../one-vote.md) was built. It has been a stated limit since.

**How it would show.** `baton clock pause` names a tick and no region, and the clock later leaps by a block or two.

**Cause.** Among four seats, two signatures level the clock, and one may be a liar's. The honest one is overlooked if its server is silent, has lost a proposal in a restart, or voted for a block that lost its height.

**Fix.** A pause is final only once all four have ruled out that they ever backed a block beyond it. See [when a pause is final](../final-pause.md). It is taken from `bb1209c0`, where it is C600.
That version read a rest of format 9 as if it ruled out lost blocks too. The new rest is a record of its own, and the old one is read past.

**Cost.** `Reach` has one more tick. A group of four is named while one of its servers is down, and in the pause in which it was upgraded. Its leader may lose its first round after that upgrade.

**Tests.** `a_pause_is_not_called_final_while_a_silent_server_has_voted_beyond_it`, which was expected to fail, `a_pause_is_final_only_once_all_four_have_ruled_out_a_vote_beyond_it`, the scripts in `final_pauses.rs`, and the model `final_pause`.
