# C22. The outside check allowed a slow liar its delay once, where a tick meets it twice

**State:** fixed

**How it showed.** Twice, on a machine with three times as much work as cores: "a liar led region 1 for most of ticks 260 to 650". Its lie was to be 120 ms late. One of the records was kept.
In it the regions of honest leaders were 174, 183, 196, 260 and 276 ms late at the median, and their heights took 84 to 127 ms. The liar's was 409 ms late, and its heights took 175 ms.

**Cause.** The liar did keep the lead, which is [C23](C23-a-slow-leader-among-overloaded-mates.md), and is older than the loan's new rule: [L16](L16-slow-liar-on-a-busy-machine.md) is the same case.
The check means to excuse that on so busy a machine, if the lie explains the region's lag. But it allowed 120 ms over the median honest region, tick by tick, and that was wrong in two ways:

- Once heights take longer than a tick, a tick waits for up to two of them, and so meets the lie twice.
- Honest regions differ by nearly as much as the lie. With no lie at all, the two slowest would have had 45% and 43% of their ticks counted, and with exactly 120 ms added, 79%. The check fails at half.

**Fix.** A tick is excused if the liar's region had it less than 240 ms after the last honest one (`judge/lateness.rs`). As before, that is only while most honest regions are 60 ms late or more.
In that record 8% of the liar's ticks now count, and not 72%. The faults, the load and the seed are the same.

**Cost.** On a machine that keeps up, the verdict is the same. On one that does not, the check is less strict: it shows only that a slow liar costs no more than its lie can. Simulated time pins how late a leader may then be (`a_leader_can_be_later_when_its_mates_are_overloaded`).

**Tests.** `a_slow_leader_may_cost_a_tick_its_delay_at_two_heights`.

**Attacked.** The figures are right, and so is the first reason. But the failure was no false alarm: the liar led all 391 ticks, and the new check passes that record, so it does hide C23.
It also had a hole: one stalled honest region excused any lag at all. So the last honest region now counts as at most twice as late as the median one, and 11% of that liar's ticks count (`one_stalled_region_does_not_excuse_a_slow_leader`). [The comparison](../changed-tests-consensus.md#the-outside-check-of-slow-liars) has the limits that were tried.
