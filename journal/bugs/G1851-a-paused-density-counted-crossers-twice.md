# G1851. A density in a pause counted some entities twice

**State:** fixed

**Found by.** A reading of the manual, which said since format 10 that "an entity that is crossing may count twice".

**How it showed.** In a pause, and in a replay, every region was counted at one tick. The sum was still too high by the releases that were accepted and not settled, unless the mirror had both regions.

**Cause.** A region that was counted alone kept no verdicts, so its neighbour's count could not leave those releases out.

**Fix.** Each count keeps its verdicts and its open releases. The test is `regions_that_are_counted_apart_at_one_tick_count_everyone_once`.
