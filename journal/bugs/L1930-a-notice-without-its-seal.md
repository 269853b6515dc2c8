# L1930. A seat that said it was late could get a notice without its seal

**State:** fixed

**Found by.** A second reader of [fewer packets](../packets.md).

**How it would show.** A leader that had just fallen behind could have all the notices, bet on them, and be sent no seals. Its certificate then came a hop later than it expected, so it could lose the bet with no liar at all.

**Cause.** A sender asked who was spared at each message, so `Late` could come between a notice and its seal. A spared partner was also sent the notice, for the batches in it, and no seal.

**Fix.** Who is spared is decided once for each block. A spared partner gets its batches with the certificate, which also saves it a packet.

**Tests.** `whenever_a_seat_says_that_it_is_late_each_notice_to_it_is_sealed_and_each_batch_comes_once`, `a_bet_is_won_though_its_quorum_needs_a_mate_that_is_spared_the_notices_and_seals`.
