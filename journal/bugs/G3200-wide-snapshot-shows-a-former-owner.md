# G3200. A wide snapshot shows a truck under a former owner

**State:** fixed

**Found by.** A tester of reads.

**How it showed.** In a split, a snapshot of `tag=available` over 552 regions had up to 21 trucks in region 131. A snapshot of the same tick had them in region 133, tagged `busy`.

**Cause.** Wide reads had their own rule of ownership, in two halves. One dropped the doubt about an open release if a region that was read whole had a later copy. The other visited that region through the filter, never met the copy, and showed the release.

**Fix.** Lists are a source of the picture, and one method says whether a release has left its source, both for what is shown and for which verdicts are fetched. See [one rule of ownership](../one-rule-of-ownership.md).

**Cost.** None.

**Tests.** `a_wide_snapshot_is_true_or_fails`, which failed without the fix at seed 1.
