# M262. After a power cut, each server's log said that its mates had equivocated

**State:** fixed

**Found by.** A tester of the clock, on real processes.

**How it showed.** After every power cut and every upgrade, each server warned `Received equivocating vote` of every seat in its group: 331 lines in one run. Nobody was convicted, and nothing was lost.

**Cause.** Malachite's driver would count a doubtful vote like any other, so it is shown one under a made-up value. It is then shown the true polka, and takes the two for a contradiction.

**Fix.** Its vote keeper, which logs nothing else, is muted. Proof of equivocation never came from there.

**Cost.** None.

**Tests.** `after_a_power_cut_no_log_accuses_an_honest_server`.
