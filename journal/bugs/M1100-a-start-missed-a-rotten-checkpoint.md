# M1100. A start does not notice a rotten checkpoint

**State:** open

**Found by.** A tester of the core, with a fuzzer of damage. Format 9 has it too.

**How it showed.** A bit of an older checkpoint was flipped on each server in turn, with a restart and a good status between. No server warned, and a snapshot from within `keep_ticks` was then `out_of_range`. The limits say that a start notices rot.

**Cause.** A start reads every block, but takes a checkpoint by its name and size unless it loads it. The first scrub comes ten minutes later.

**Built, and withdrawn.** A start began a scrub of the checkpoints alone. That cured the case, and a second tester had 151 of 151 rotten checkpoints mended before the status was well. No fault was found in it.
But its reads change the luck of the simulator's seeds, and seed 3000085008001 then meets [G303](G303-a-backlog-on-a-tiny-budget.md), which is older and open. A fault test's seed may not be changed to let it pass, so this fix waits for that one. It is commit `5c0c31af`.

**Test.** `a_checkpoint_that_rotted_before_a_start_is_found_at_once` is expected to fail.
