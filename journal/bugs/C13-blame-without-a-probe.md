# C13. A replica blamed its leader for its own full link, without having probed

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 40105748 a flood filled one replica's link for 60 ms, just as it had asked the leader for a list. It found the leader late, and the liar's vote did the rest.

**Cause.** A replica probes when the block is overdue, and while it lacks commands that is after 0.8 s. But when they come they may prove to be those of the leader's own agency, which are excused for far less. No probe had then been sent that could show whose link was slow.

**Fix.** It also probes once it has waited for inputs for longer than a round trip (`Consensus::time_proposer`).

**Cost.** One more probe, and its echoes, in a round whose inputs are slow.

**Tests.** `a_leaders_own_list_is_excused_if_every_echo_is_as_late`.

**Attacked.** First by reading. The probe excuses only what a quorum's echoes show, and at least one of those is honest and not the leader's, so a leader gains nothing by causing it.
A test confirms it: `a_leader_that_holds_back_its_own_list_and_its_echo_is_not_excused`.
