# K49. Short of CPU, a crew stalls for longer than its bound

**State:** open. Only speed is lacking.

**Found by.** `scenarios/starved.toml`.

**How it showed.** On 0.04 cores a server, a crew stalled for 5.5 s, against a bound of 3. On ten cores of a shared machine, with no LTO, it stalled for 10.2 s at `c56731af` and 10.4 s after [the work on onsets](../onsets.md), in one run each. That is all of the fault's 10 s.
A server then has 2 ms for a tick that costs it 5. At 0.15 cores the stampede's bystanders were 7.8 and 4.9 s late at p99.

**Cause.** A block of 8 ticks then takes 2.4 s to execute, at the leader and again at a follower. Shorter blocks [were tried](../short-of-cpu.md#what-failed), and made each tick dearer.

**The stampede that never healed** was not reproduced. Two overloaded ones at f = 2 drained, and lost nothing. But a rule makes that far slower than it need be: [L900](L900-a-late-border-stays-nearly-shut.md).

**Tests.** None for the stall, since a bound on speed belongs in the scenario. `starved_groups_fail_no_round_and_are_punctual_again_afterwards` checks the healing.
