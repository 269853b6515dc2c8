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

**The rest of it.** A lap through regions that the client has not read yet also looks like a refusal, and no notice tells the two apart. A wait that was made on that guess was never called off, and new commands kept it going.
Now any other crossing disproves the guess, and ends its wait. 400 random chases round a corner, whose regions were late and heard late, gave these ticks for the slowest command of each:

| | median | 90th percentile | worst |
| --- | --- | --- | --- |
| at first | 58 | 162 | 298 |
| with the first fix above, which compared ticks | 46 | 125 | 329 |
| with all of it | 43 | 75 | 129 |

`a_lap_that_was_taken_for_a_refusal_holds_no_command_up_for_long` plays ten of the worst. In `only_the_copy_that_was_written_last_takes_effect`, a list that only calls a wait off now needs no writing, and every copy of a list does, where it was the first.

A wait also lasts at least a long block beyond its list's date. One that had ended sooner was answered `Missed` beside its entity, which the outsider reported once. That cause is inferred, and has no test of its own.
