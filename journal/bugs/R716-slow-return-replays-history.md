# R716. A returning server replayed all history while its group waited

**State:** fixed

**Found by.** A tester of the core.

**How it showed.** A server was away for 18 minutes, and a second stopped. The group stayed halted for 50 s after the first came back.

**Cause.** A replica took a checkpoint only when mates lacked the blocks, and the budget keeps them for far longer.

**Fix.** It also takes one that is over `keep_ticks` blocks ahead, once f+1 mates have been overdue at the same height for a second.

**Cost.** That server then lacks the ticks between its old height and the last `keep_ticks`. That is why it does not jump while the group runs.

**What is left.** A shorter absence is still replayed, at some 500 ticks a second for 24 regions.

**Tests.** `a_replica_that_is_far_behind_jumps_to_a_checkpoint_only_if_more_than_f_mates_stand_still`.
