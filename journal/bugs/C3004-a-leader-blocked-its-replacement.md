# C3004. A lying leader blocked every reconfiguration in a pause

**State:** fixed

**Found by.** A tester of lying servers, with a program that held one server's key.

**How it showed.** The agencies replaced a leader whose key had leaked. It proposed true [blocks without ticks](../blocks-without-ticks.md) that held nothing, and its mates committed 17,000 of them in 120 s. No region adopted the change.

**Cause.** A block was refused for leaving out an overdue request to rejoin, but never for leaving out an adoption.

**Fix.** A replica refuses a block without ticks that leaves out an adoption which was due at the last one. It passes on the amendment's number and the newcomers' proofs, so the next honest proposer can adopt.

**Cost.** None without a liar. One that leads delays an adoption by one block and one round.

**Tests.** `a_leader_cannot_put_off_a_change_of_seats_by_true_blocks_that_hold_nothing`, and the model `idle::pace`.
