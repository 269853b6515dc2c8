# B820. A slow TAK phone's deletion was lost

**State:** fixed

**Found by.** A tester of the bridges' fixes, on real processes.

**How it showed.** A phone that was 8 s slow deleted a fire 5 s after it was placed, and the fire stayed. No release did that.

**Cause.** The fix of B744 took it for a deletion that had been held up.

**Fix.** That fix is undone, and the manual has its two sentences on deletions and repeats again.

**Cost.** [B744](B744-a-held-up-deletion-wins.md) is open again.

**Tests.** `a_deletion_counts_whatever_its_time`, `an_event_that_is_repeated_changes_nothing`.
