# M260. With the council down, `baton clock` advised commands that need it

**State:** fixed

**Found by.** A tester of the clock, on real processes.

**How it showed.** The council's only group was down for longer than the lease. `baton clock` and `baton status` said to `resume` or `catch-up`, and both were refused.
`baton clock` said nothing of the council. If its seats answered but could not vote, a change was left unknown, with the advice to look at `baton clock`.

**Cause.** The advice followed from the phase alone, and the end of a lease is the same phase as an outage.

**Fix.** `baton clock` judges the council as `baton status` does, and names the seats that cannot vote. Without a quorum, both say that the world waits for the council.

**Cost.** None: `baton clock` already asked every server for its status.

**Tests.** `a_world_whose_lease_has_run_out_says_that_it_waits_for_the_council`.
