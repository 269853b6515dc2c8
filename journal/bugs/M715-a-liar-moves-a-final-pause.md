# M715. A liar can move a pause that was called final

**State:** open

**Found by.** Reading, when [the one vote](../one-vote.md) was built. It has been a stated limit since.

**How it would show.** `baton clock pause` names a tick and no region, and the clock later leaps by a block or two.

**Cause.** Among four seats, two signatures level the clock, and one may be a liar's. The honest one is overlooked if its server is silent, has lost a proposal in a restart, or voted for a block that lost its height.

**Fix.** None yet. One was built, and is in the history at bb1209c0 under the name C600. By it a pause is final only once all four have ruled out a block beyond it. It needs a new format:

- `Reach` gains the furthest tick that a replica may have forgotten. Every read of "now" uses that message, so no earlier client could read.
- A rest in the log comes to mean that nothing beyond the pause was backed. Rests that are already on disks do not mean that.

It also names every region whenever one of its four servers is down.

**Test.** `a_pause_is_not_called_final_while_a_silent_server_has_voted_beyond_it` is expected to fail.
