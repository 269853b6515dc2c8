# M703. `baton status` exits with 0 while a region stands still

**State:** fixed

**Found by.** A tester of amendments and the clock.

**How it showed.** A group was cut off from the council, and missed a resume or ran out of its lease. The operator reached both. `baton status` showed `4/4` and no note, and exited with 0.

**Cause.** Lag and stalls were each replica's word, by its own schedule, under which no tick was due.

**Fix.** Where a server's schedule has a replica's next tick later than the one in force, the client judges that replica by the one in force (`judge_lag` in `client/src/status.rs`). It is behind after 2 s.
After 3 s it is stalled, with the reason `old_clock`, unless its own schedule is about to let it play. Every reader of reports gets them so judged: `baton status`, `amend`, `up` and the gateway.
A server's claim changes only its own report, so f liars still make up no stall.

Calling any region stalled that lags by 3 s would be simpler, but one that is overloaded or catching up is still committing.

**Cost.** None. A server that has missed a resume cannot know that, so its own `/healthz` still says that the world is paused.

**Test.** `a_replica_that_its_own_clock_holds_back_is_judged_by_the_clock_in_force`.
