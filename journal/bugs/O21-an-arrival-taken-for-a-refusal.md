# O21. A client took a late notice of an arrival for a refusal, and waited for the wrong neighbour

**State:** fixed, before any release had it

**Found by.** The outsider, in [seed 18101](../outside-runs.md#the-siege-of-seed-18101).

**How it showed.** In a siege, 50 commands for a vehicle that circled a corner waited for up to 44 s, while its four regions kept their pace. No answer was wrong.
Three times a [waiting copy](../one-copy.md) was called off just before the vehicle came. The next then waited in the region that it had just left, and was not served when it arrived there again.

**Cause.** A search can tell of a release before the blocks have shown the arrival that came before it. It can also tell of the last lap's release, just before the next arrival. The client took any entry into the region that had released the entity for its return from a refusal.
So it waited for the way back, from a neighbour that never sent it. The record does not show a client's copies, so this was inferred from the answers, and then staged.

**Fix.** Only an entry that follows a release which a block has shown is a refusal.

**What failed.** Comparing the entry's tick with that of the search missed the last lap's release. The record of a failed run of the outsider's own test pointed to that.

**Cost.** None.

**Tests.** `an_arrival_that_is_read_after_the_word_of_a_release_is_no_refusal`, beside one for a true refusal.
