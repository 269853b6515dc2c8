# A pacemaker beside consensus

**Problem.** The rules for judging leaders were methods of `Consensus`, spread over two files, and reached into its vote set, its voter and a `LeaderWatch` whose fields were all public.
Nobody could change leaders' terms while somebody else changed voting. Five of those files imported each other in a circle.

**Decision.** `Pacemaker` owns the terms, accounts, probes, distances and each height's wait. It is told of events, such as `on_build`, `on_leaders_block` and `on_commit`.
It answers with a seat to name, or with a `Refusal`: a deadline that has passed, or another reason to prevote for no block. It sees the voting only through the trait `RoundState`, and cannot sign or lock.

| option | verdict |
| --- | --- |
| Lend it the vote set | It is the shortest, but every change of the vote set would then be a change of the pacemaker. |
| Give it a struct of facts on each turn | Two of the facts walk a whole block's outline, and most turns need neither. |
| A table of stored timers | Deadlines shrink when load ends, and a probe moves the deadline that follows it. A stored one would be stale, so each turn works them out again, as everywhere in the crate. |
| **A trait of named questions** | Chosen. `consensus/pacing.rs` answers them. |

The timeouts of the prevote and precommit steps stay in `agreement/voter.rs`, beside the driver that starts them.

**Check.** 160 simulator seeds of six kinds give the same digest before and after, with 5,906 changes of leader. None of them refuses a block as unfair, which only the scripts do. No test was changed.
