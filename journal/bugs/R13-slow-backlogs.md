# R13. A backlog of commands outlasts the simulator's deadline

**State:** open

**How it showed.** In five seeds a storm left hundreds of one agency's commands unanswered, and some still were 15 or 16 s after the healing.
They were being answered at an even rate all that time, and the audit found nothing.

**Cause.** There are two.

- The client is too careful with a tiny mempool (3000000000127 and 2000088000314, with 1,585 and 1,064 bytes). Any list fills such a mempool, so one is sent at a time.
  But the window is still a quarter of the mempool, and a list half of that: two to five commands, every second or third tick. A replica would take one list of any length, as the judge assumes.
- The judge demands what the quota forbids (2000077001234 and 2000000107136, and earlier 2000000135841, which now takes another course). With `commands_max` at 2 and ten ticks a second,
  455 commands for one region need 23 s. That region took two in every tick. `time_for_quota` is granted only after long storms.

**Fix.** None yet. The client should send a full list when only one fits. The judge should count the quota for each region after any storm,
and in place of its other allowances where it is the largest. It has not been changed.

**Cost.** Commands wait, and may expire. The default mempool is over a thousand times as large.

**Tests.** Expected to fail: `a_backlog_is_soon_cleared_though_a_mempool_holds_only_one_list`, in which 1,000 commands take 25 s, and `a_backlog_is_given_the_time_that_its_quota_needs`.
