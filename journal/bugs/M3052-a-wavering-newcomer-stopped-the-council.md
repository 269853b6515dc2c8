# M3052. One agency could stop the control plane for five minutes

**State:** fixed

**Found by.** A tester of the control plane, with a liar that held one agency's keys.

**How it showed.** The agency had its server replaced. The old one fell silent, and the new one told two seats that it was ready and the third that it was not. Every round failed until the newcomer was overdue. A pause took 299 s and 28 tries, and no lease was renewed.

**Cause.** A proposer brought the handover if the newcomer had told it that it was ready. A voter refused the whole agenda unless it had been told the same. No proposer ever tried without the handover.

**Fix.** After a failed round, every other agenda leaves out what each seat judges by its own hearing: the handover, the bill and the charges. [The journal](../one-servers-word.md) says why a signed word would not do.

**Cost.** If a height's first round fails, a bill or a handover may wait for the next height. A wavering newcomer still costs each entry a few rounds.

**Tests.** `a_newcomer_that_wavers_holds_up_neither_a_change_of_the_clock_nor_a_lease`, `a_bill_is_enacted_and_a_seat_changes_hands_though_the_first_rounds_always_fail`, and the model `agendas`.
