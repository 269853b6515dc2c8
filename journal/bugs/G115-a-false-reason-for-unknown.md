# G115. A gateway that was cut off said that the clock had been set back

**State:** fixed

**Since format 9.** Promise 16 was mistaken, and has been reworded. It said: "A command ends as `unknown` only if its region has stalled, its entity was frozen for the whole timeout, or a pause overtook it." It now adds "or its gateway was cut off from the region", for the reason that is given below. A client no longer gives commands up when the clock goes back, and a caller can look up an unknown outcome later. The rest of this file is of format 8.

**Found by.** The witness.

**How it showed.** In the witness's seed 50935, a gateway was split off with three servers while half of the regions went on. After `outage_s` it ended its open commands as `unknown`, which was true.
But it gave as the reason that the world's clock had been set back, and nobody had done that.

**Cause.** A client gives up its open commands whenever its present falls back. That also happens when the servers that it can reach report an outage, and those may be only its side of a split.

**Fix.** The reason now says what the client knows: the servers within reach have stopped or set back the clock. [The gateway's guide](../../docs/gateway.md) names this case.

**What is left, and why it cannot be closed.** Promise 16 allows `unknown` only where the region has stalled, and this one ran. But a gateway that cannot reach a region gets the same bytes whether that runs or not,
and whether the command got there or not. Any other outcome may be false (promise 14), and waiting for the split to heal is a hang (promise 32). So a command ends as `unknown` at its timeout.
It ends so sooner if the servers within reach report an outage, because after a real one it would hold up every later command until its ticks had been played.

**Cost.** None.

**Tests.** `a_command_that_was_dated_in_time_that_is_given_up_does_not_wait_for_it` now checks the words too. Expected to fail: `a_client_that_is_cut_off_has_no_unknown_outcome_in_a_region_that_runs`.

**Attacked.** By reading only. The error has one source, and the words are true both of a split and of a clock that was set back. The gateway and the player go by its kind, and not by its words.
