# L30. Mates filled a leader's link with the same batches again and again

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 1000077010030 an honest leader was deposed as a censor. In 1000076008038 crossings took over a second for 15 s after the attacker had gone, though the leader's link was needed for only 7%.
In both an agency's entities crossed a border in every tick, and the leader's link carried 2.4 MB/s.

**Cause.** When a block left out an overdue batch, each mate forwarded its whole inbox, with all that it had forwarded before. So a leader that was n batches behind was sent n batches by each of 3f mates at every block,
and fell further behind by that. One mate had seven seconds of such copies queued for it.

**Fix.** A mate forwards only the batches that have just become overdue, each once in a term. If that copy is lost with a link, the next shows the leader the gap, and it asks the neighbour.
Batches that one slice cannot hold used to count as forwarded though they were never sent, and now wait their turn.

**Cost.** None. A leader that lacks a batch is still sent one copy by each mate, which is part of [R30](R30-links-below-the-least.md).

**Tests.** `each_batch_is_passed_on_once_however_many_pile_up_behind_it`. The first seed is in `seeds_that_once_failed_pass`.
The second had passed there by luck. Its server 5 has 19 Mbit/s where 100 are demanded, so it is also a case of [R30](R30-links-below-the-least.md). It began to fail when commands were rewritten.
Of 76 takes of the network's luck, 54 passed just before that change and 46 after, and that server received 4% more, of which its clients sent 0.03%. It must now pass on the demanded links, with R30's other seeds.

**Attacked.** A second reader lost the copies of a stream's last batch, which then stayed out ([L36](L36-a-last-batch-forwarded-in-vain.md)). A leader that lacks a batch is blamed no sooner than before, since the second copy used to leave only with the refusal.
