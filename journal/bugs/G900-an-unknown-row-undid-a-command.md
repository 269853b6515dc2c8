# G900. A row that was unknown undid a later command

**State:** fixed

**Found by.** A tester of the core, on real processes.

**How it showed.** A gateway was cut off, and 40 reports ended as `unknown`. A `drive` for each entity then applied, and after it the old report. An old removal did the same.

**Cause.** This is [G804](G804-an-unknown-command-undid-a-report.md) the other way round. A row could still leave for up to a second after its call had ended, and nothing put a command behind a bulletin.

**Fix.** One rule now holds both ways: what its caller has given up gets no new copy, and what comes later for that entity waits until the old copy has ended.
A row whose call has ended goes into no bulletin. A bulletin that has one is given up, and its other rows are made anew.

**Cost.** The command may wait for a list's life, which is over by the end of the default timeout. The bulletin's other rows may wait for a second.

**Tests.** `a_row_that_is_unknown_does_not_undo_a_later_command` fails without the fix.
