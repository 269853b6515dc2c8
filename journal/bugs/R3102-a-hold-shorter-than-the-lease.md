# R3102. A hold that is shorter than the lease loses ticks

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** With a lease of 600 s, a recorder with `--hold 10` was away for 80 s beside one that kept up, and came back to a gap of 1,000 ticks.

**Cause.** Only the lease's end knew that a hold is never shorter than the lease. Keeping, the warnings and the word `LOST` used the bare hold.

**Fix.** The type `Holds` is the only way to a hold in ticks. A pause leases no tick, so the lease also counts at the clock's last speed. Otherwise each pause would have shortened the hold again.

**Cost.** Servers keep up to a lease of ticks for a recorder with a short hold, and warn of it later.

**Tests.** `a_hold_that_is_shorter_than_the_lease_keeps_a_lease_of_ticks_even_in_a_pause`.
`a_dead_recorder_does_not_hold_the_world_beside_another_which_fills_its_gap` made its gap by this very bug. Its world now has a lease of 10 s, and its checks are the same.
