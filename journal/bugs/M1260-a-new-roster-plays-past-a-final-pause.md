# M1260. A group whose members change plays past a pause that was called final

**State:** fixed

**Found by.** Reading, and then trials on whole servers in made-up time.

**How it showed.** Three of four servers held a planned pause, so it was called final at tick 320. A newcomer then replaced one of the three. It and the fourth heard of the clock only from a liar, which kept the pause from them. Those three played on to tick 379.

**Cause.** Finality was the word of a quorum of any one roster. That says nothing of the next roster, which can sit before the pause is reached. It takes one liar, a split and a reconfiguration.

**Fix.** The council's log orders the pause and the amendment, and each order has its rule.

- *The amendment came first.* The client sees both rosters, and needs a quorum of the newest too. A newcomer that has yet to sit counts if it has the pause on its disk (`Adherence::rules_out`).
- *The pause came first.* The amendment's proof is the council's entry, which holds the pause. A server that has missed a change takes its clock from that entry (`Control::missed_change`), and nobody can vote in the new roster without it.

**Cost.** While a newcomer has not started, one more silent server has its group named.

**Tests.** `a_pause_is_not_final_while_a_roster_that_is_yet_to_sit_could_play_past_it` and `a_roster_that_is_seated_after_a_pause_was_planned_does_not_play_past_it`. The model of a final pause has only one roster.
