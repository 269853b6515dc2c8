# L407. A chain halted for good at a closing whose certificate only a liar held

**State:** fixed

**Found by.** The simulator, in seed 20002000000000008.

**How it showed.** A client had tick 268 of four regions. Their three honest servers stood at tick 267 for good, and cast no vote.

**Cause.** A liar had committed that block with a precommit that it showed to no mate, and a bill named it as a closing. An enacted amendment keeps a closing's height, and not its certificate. No replica voted at or below that height, and none could fetch the block.

**Fix.** A replica may vote at the closing's own height if it has got there in the closing's edition. That is the slot in which the block was certified, so the locks allow no other.

**Test.** `a_closing_whose_certificate_only_a_liar_holds_is_voted_for_again`, in `crates/server/tests/node/chains`.
