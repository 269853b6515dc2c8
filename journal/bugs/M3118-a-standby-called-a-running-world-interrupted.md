# M3118. A standby calls a running world interrupted

**State:** fixed

**Found by.** A tester of the control plane, on real processes.

**How it showed.** After any reconfiguration and `outage_s`, a standby's `/healthz`, gauges and log said that the world was interrupted. Before that they said that it had not started.

**Cause.** Nobody tells a standby of the clock, and it reported its old entry.

**Fix.** A standby reports nothing of the clock or of recorders.

**Tests.** `a_standby_says_nothing_of_the_clock_of_which_nobody_tells_it`, on real processes.
