# M3112. In a pause, `replace --now` never retires a leaked key

**State:** fixed

**Found by.** A tester of the control plane, on real processes.

**How it showed.** After seven times the wait for a newcomer, the old server still made a quorum with two others.

**Cause.** The wait needed played ticks as well as wall time.

**Fix.** It goes by each replica's own time alone, and sets a timer, since nothing else wakes a paused group.

**Cost.** Where the clock is slower than real time, a newcomer has its five minutes and no longer.

**Tests.** `a_leaked_key_loses_its_vote_in_a_pause_though_the_newcomer_never_starts` and `a_leaked_key_loses_its_vote_in_a_pause_once_the_others_are_a_quorum`.
