# K84. No test caught a compaction that loses the siblings' locks

**State:** fixed

**Found by.** A second reader of the tests of shared chains.

**How it showed.** A planted bug left the siblings' parts of a lock out of compaction, and the test of durability passed.

**Cause.** That test now has a chain for each region, so no lock has a sibling's part. Why its form with shared chains missed the bug was not traced.

**Fix.** A new story halts a chain of two regions on a lock for 20 s, while another fills the log, and then restarts every server. The product passes.
With the bug, which is in `lab/planted/chains.toml`, the chain had not gone on after a minute.

**Test.** `a_chain_that_is_halted_on_a_lock_commits_every_part_of_it_after_a_power_cut`.
