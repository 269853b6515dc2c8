# C12. A liar's refusal ended round 0 while a mate waited for a short list

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 40097433 a liar had filled one mate's link, and prevoted for no block. That mate's list of 8 KB took 140 ms to reach it. The other two gave up on its prevote after 80 ms, and the honest leader was replaced though no honest replica had blamed it.

**Cause.** A replica that lacks commands waits as long as the longest list can take, since short ones queue behind long ones. Its mates waited for its prevote only as long as the block's own bytes take.

**Fix.** They wait as long as it does, while some mate other than the leader is reachable and has not prevoted (`time_for_commands` in `agreement/voter.rs`).

**Cost.** If f+1 have prevoted a block with commands, a few have refused it and a connected mate stays silent, the round lasts 0.8 s longer, or 1.5 s at f = 2. A lying leader could already get that with long lists.

**Tests.** `one_liars_refusal_does_not_end_the_round_while_a_short_list_waits_behind_other_traffic`.

**Attacked.** A lying leader could have this wait after it had used up the same wait for its commands, and was charged for one: [C20](C20-time-for-commands-twice.md).
