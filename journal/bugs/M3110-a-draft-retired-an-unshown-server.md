# M3110. A signed reconfiguration retires a server that nobody signed for

**State:** fixed

**Found by.** A tester of the control plane, on real processes.

**How it showed.** All agencies signed `replace 3` while an admitted agency had yet to start its server. That server joined, the file was submitted, and the new agency lost its only server.
And after standby 7 had replaced server 3, `amend approve` still said "retires server 3", and retired server 7.

**Cause.** Clauses name seats, whoever holds them by then. A draft was reviewed by the first epoch that takes it, and not the newest.

**Fix.** A draft is reviewed by the newest epoch. The control plane refuses one that would now retire a server, or take an agency's seat, [that was not shown](../drafts-as-shown.md). `list`, `show`, `approve` and `submit` call it void.

**Cost.** The agencies sign again after such a takeover.

**Tests.** `a_replacement_is_void_once_another_agency_has_claimed_one_of_its_seats`, `a_replacement_is_void_once_a_standby_has_taken_over_and_a_move_is_shown_anew`,
`the_council_refuses_a_draft_that_would_now_retire_the_standby_in_place_of_the_dead_server`, and the seeded `what_is_enacted_is_what_was_shown_whatever_takes_over_between_the_signatures`.
