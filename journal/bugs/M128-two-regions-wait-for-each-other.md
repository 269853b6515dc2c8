# M128. Two regions that a liar served slowly waited for each other

**State:** fixed

**Found by.** A second reader, attacking the fix of [M122](M122-all-offers-at-once.md).

**How it showed.** By attacking [M122](M122-all-offers-at-once.md). While a new disk heard only a liar, that had two regions of 24 MiB begin with deleted checkpoints, and then gave each an older offer slowly.
The disk voted 19 s after the honest mates were back, though their disks were sound. That time grows with the size, and the liar sets the pace.

**Cause.** Since M122 each region's offer held a turn. So each waited for the other's before it began the newest checkpoint, and the honest mates no longer had anything that it would take.

**Fix.** A region whose own offer counts waits only for regions with a lower id (`must_wait_to_download`). So the first of them never waits, and they still take turns.

**Cost.** Such a region may begin beside the download of a later one, and share the link with it.

**Tests.** `two_regions_that_a_liar_serves_slowly_do_not_wait_for_each_other`, which fails without the fix. With it the disk votes after 3.6 s.

**Attacked.** By reading only. Regions with an offer wait in the order of their ids, so no ring can form. One without an offer still waits for all, and so for a liar's slow offer, until that region has an honest checkpoint.
M122's test now shares its link with M127's, and has the same rate, limit and demand.
