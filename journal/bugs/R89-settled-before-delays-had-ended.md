# R89. The judge took the clock for settled while delayed frames were still on their way

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 3000077015006, on one build, the roamer was told 1.3 s after the healing that the clock had been set back, and the judge did not excuse that.

**Cause.** The client was not at fault. Its links had hardly worked since before a pause of eleven seconds, and a schedule that it has missed leaves its commands dated too far ahead.
The judge gives clients 300 ms to hear of a settled schedule. But frames that were delayed in the storm outlast it, and later ones wait behind them: the roamer's first frame came a whole second after the healing.

**Fix.** The clock counts as settled only once the last frame that was delayed to or from a client has arrived (`Network::delays_clients`). The 300 ms are as before.

**Cost.** None to the system.

**Tests.** `a_client_is_spared_delays_only_while_it_is_in_peril` checks when that is. The seed has since been steered elsewhere.

**Attacked.** A second reader finds the change justified. The healing ends every delay, so the wait is bounded by those of the storm. One delayed client excuses all of them for that long.
