# S16. A server gave up on its history too soon, or never

**State:** fixed

**Found by.** Not recorded.

**How it showed.** With the first fixes of [S4](S4-history-lost-with-disks.md) and [S5](S5-waiting-for-lost-blocks.md), a liar and
one late answer made a server healthy while an honest mate had the only copy. And a checkpoint that no mate had kept it unhealthy
for as long as a pause lasted.

**Cause.** Any 2f answers without a useful block counted as proof. A request for a missing checkpoint got no answer at all.

**Fix.** Only an empty answer to a question about this very gap is a refusal, and mates refuse checkpoints too. A server is
healthy without the history once every mate has refused. If 2f have, the rest get a minute, which runs only while all mates are
heard (`backfill/inquiry.rs`). Gaps that may yet be filled are asked for first.

**Cost.** A new message, `NoCheckpoint`. While a mate is down, a server with a gap that the others cannot fill stays unhealthy
until the gap ages out or the mate is replaced.

**Tests.** `a_liar_and_a_mate_that_lacks_the_history_do_not_outvote_one_that_is_slow_or_down`,
`a_late_answer_to_an_earlier_question_is_no_refusal`, `a_mate_that_is_heard_and_never_answers_does_not_keep_a_server_unhealthy`,
`a_checkpoint_that_no_server_has_keeps_none_unhealthy`.

**Attacked.** By reading: to outvote a silent holder takes 2f mates that lie or lack the history, besides the server itself. That
is more than f faults, and `baton status` would not have allowed it.
