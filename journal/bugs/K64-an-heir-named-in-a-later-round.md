# K64. A liar might get the lead back from an heir that a later round had named

**State:** fixed, by [L561](L561-two-liars-take-turns-to-lead.md)

**Found by.** [A second reader](../changed-tests-accounts.md) of L530's fix, by reading.

**How it showed.** It had never been played. It now has been, in made-up time: the liar's last block is committed in a later round, and its heir fails. The liar is next, and does not get the lead.

**Cause.** L530's rule passed over only a seat that had handed over in round 0. L561's rule reads only the headers, and so covers every change of leader.

**Tests.** `a_liar_whose_heir_is_named_in_a_later_round_gets_no_second_term` was seen to fail with the old condition put back: the liar is then given its round. Even then it did not win that round in this play, so the harm itself was never shown.
