# R90. Two replicas that refused passed a distant reader to and fro for good

**State:** fixed

**Found by.** A second reader, attacking the fix of [R80](R80-passed-to-and-fro.md).

**How it showed.** By attacking [R80](R80-passed-to-and-fro.md), in made-up time. A reader with a round trip of 600 ms asked for a tick that its two best replicas had trimmed.
It never asked the others, so it got neither the block nor the word that it is gone.

**Cause.** Only a rest kept the reader from a replica that had refused, and that is at most 400 ms. Each had rested by the time that the other refused.
R80's turns began only once a replica had been given up as slow.

**Fix.** The seats also take turns once a replica has refused twice without sending a block (`Subscription::pass_turn`).

**Cost.** None.

**Tests.** `replicas_that_refuse_cannot_pass_a_distant_reader_to_and_fro`.

**Attacked.** At f = 2, a liar that kept refusing and one that sent nothing could not keep the turn from the only replica with the history (`liars_that_refuse_cannot_keep_the_turn_from_the_one_replica_that_has_the_history`).
