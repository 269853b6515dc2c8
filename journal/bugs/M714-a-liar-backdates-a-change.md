# M714. One lying seat backdates a late change of speed

**State:** fixed

**Found by.** A tester with liars.

**How it showed.** `speed 10` reached the council 3 s late, and its proposer named an early time. The change ran from 0.85 s before the council woke, and the clock leapt by 153 ticks.

**Cause.** A seat bears a proposer's time that is 1 s early, or 5 s in later rounds. A late motion takes effect only 0.1 s after that time.

**Fix.** A seat prevotes no change but a pause that would take effect over 0.1 s before its own time. Each round allows 0.1 s more, since an honest proposal takes time to arrive too.
Allowing nothing would keep a council with distant seats or slow disks from ever carrying a late motion. What is left is of the size of an honest council's own delay, which is [M713](M713-a-late-change-of-speed-leaps.md).

**Cost.** A late motion takes one more round for each 0.1 s by which a proposal's way exceeds 0.2 s.

**Test.** `a_proposer_cannot_backdate_a_late_change_of_speed`.
