# G3202. A count with `allow_stale` is too high, though `stale` is empty

**State:** fixed

**Found by.** A tester of reads.

**How it showed.** In plain use, over 80 of 100 counts of one region differed from the snapshot of their tick, such as 160 for 151.

**Cause.** Such a count fetched no neighbour's verdicts, and read that silence as a refusal.

**Fix.** Every picture fetches the verdicts that its reader needs, or names their regions. A row is stale if its shape holds one whose owner is unknown. See [one rule of ownership](../one-rule-of-ownership.md).

**Cost.** The mirror follows each neighbour that something in the count is entering.

**Tests.** `a_glance_is_true_or_names_what_it_lacks`, and on real processes `test_reads_of_one_region_leave_out_those_whom_its_neighbour_owns`.
