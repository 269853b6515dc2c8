# C3450. A liar put off the second reconfiguration of a pause

**State:** fixed

**Found by.** Tracing a seed of [the liar that knows no script](../unscripted-liar.md), which had failed with another bug planted. The chain had made one block fewer than a full bucket allows.

**How it showed.** After one reconfiguration in a pause, a liar asked to rejoin until the chain's [bucket of blocks without ticks](../blocks-without-ticks.md#the-pace) was empty. The next reconfiguration then waited a minute for each of its blocks, unless it gave that chain a newcomer.

**Cause.** Each reason refills the bucket once in each edition. Adopting an edition and closing the old roster were one reason. The closing falls in the new edition, so it used up the refill of the next adoption. The model has one adoption and no closing.

**Fix.** They are two reasons.

**Cost.** A liar can have one more burst of blocks for each reconfiguration.

**Tests.** `a_liar_that_asks_for_blocks_between_two_reconfigurations_does_not_put_off_the_second`.
