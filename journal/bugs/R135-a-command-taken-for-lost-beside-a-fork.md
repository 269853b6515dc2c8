# R135. Beside a fork, the audit takes a command that applied for lost

**State:** fixed

**Found by.** A sweep of the simulator.

**How it showed.** Seed 10089011151. Two colluders fork region 0, and the audit says that a command which region 1 acknowledged at tick 52 "is not in that tick". It is in that tick: the audit's own replay applies it there.
So nothing was lost, and the client was told the truth.

**Cause.** The fork left the entity alive both in region 1 and in the branch of region 0 that the audit read, and both got the command (see A67). At tick 52 region 0 rejected it as impossible, and region 1 applied it.
The audit kept only a command's first final answer, which here was region 0's, and compared the acknowledgement with that. A command that applied in both regions was called lost in the same way.

**Fix.** The audit also keeps each later answer by which a command applied (`audit/src/commands.rs`). An acknowledgement that the first answer does not bear out waits for the end of the recording.
It is lost unless the command applied in the very region and tick that it names, and did there what was ordered. The later answer is still reported, as `RejectedButApplied` or `AppliedTwice`, which is true.
The simulator's judge used to excuse a lost command next door if it had applied twice. It no longer does (`check_sound_regions`).

**Cost.** Memory for each such answer and acknowledgement, until the audit ends. Each comes with a breach, so a sound recording has none. A later rejection, which is common, is not kept.

**What is left.** An acknowledgement of a tick beyond the end of its region's recording is still called lost, and not `Uncheckable`, if the command has had a final answer before.
Beside a fork it may have applied in that unseen tick. That would be a breach too, so the recording rightly fails either way.

**Tests.** `a_command_that_applied_after_its_first_answer_is_not_lost`, `a_later_answer_bears_out_only_the_acknowledgement_of_that_order_in_that_region_and_tick`,
and the seed, in `a_command_that_only_a_forked_region_rejected_is_not_taken_for_lost`. Four planted bugs.

**Attacked.** The seed fails without the fix and passes with it. Reading found no lost command that now passes: the wait ends in the same report, unless a later answer that is itself a breach bears it out.
The judge has only lost an excuse, so it is stricter.
