# L6. One liar alone deposed an honest leader

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** In seeds 1000000032365 and 10000172356 a leader fell that no honest replica had blamed.
The liar had given a long list to all but one mate, and voted for no block.

**Cause.** Its vote was the third prevote, which starts a timeout of one step. The round ended while that mate was still getting the list.

**Fix.** Once f+1 have prevoted the block in round 0, that timeout also allows for carrying its commands to every mate (`agreement/voter.rs`).

**Cost.** A round that holds long lists, and is lost anyway, ends up to 0.8 s later at f = 1.

**Tests.** `one_liars_refusal_does_not_end_the_round_while_a_mate_waits_for_inputs`.
