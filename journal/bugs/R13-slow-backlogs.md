# R13. A backlog of commands outlasted the simulator's deadline

**State:** fixed

**Found by.** The simulator. The review of `b7cb232` listed the failing seeds.

**How it showed.** In five seeds a storm left hundreds of one agency's commands unanswered, and some still were 15 or 16 s after the healing.
They were being answered at an even rate all that time, and the audit found nothing.

**Cause.** There were two.

- The client was too careful with a tiny mempool (3000000000127 and 2000088000314). Its window was a quarter of the mempool, and a list half of that:
  two to five commands, every second or third tick. But a replica that is not full takes one list of any length.
- The judge demanded what the quota forbids (2000077001234 and 2000000107136). With `commands_max` at 2 and ten ticks a second, 455 commands for one region need 23 s.

**Fix.** A list may grow to 8 KiB however small the mempool. The judge adds one tick for each in which, after the healing, some region was seen to take the agency's whole quota.
That stops at what the backlog of the healing needs at that quota, in place of its other allowances. So a run in which the quota never binds has the same deadline as before, and a long storm,
which was given the quota's time unseen and on top of the rest, has less. All four seeds pass.

**Cost.** None.

**Tests.** `a_backlog_is_soon_cleared_though_a_mempool_holds_only_one_list`, `a_backlog_is_given_the_time_that_its_quota_needs`,
`a_quota_earns_only_the_ticks_that_it_was_seen_to_fill_and_no_more_than_the_backlog_needs`.

**Attacked.** A second reader [checked the judge](../changed-tests-simulator.md), and traced the town seeds whose backlogs still missed the deadline. They had another cause, [R50](R50-a-window-that-never-grew.md).
