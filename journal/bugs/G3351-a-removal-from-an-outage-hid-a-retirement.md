# G3351. After an outage, a retirement that was given up swallowed a later report

**State:** fixed

**Found by.** A tester who checked histories of writes, by reading. It was then shown in made-up time, and not on real processes.

**How it showed.** A key's removal ended as `unknown` in an outage, and the clock went back. A `retire` of its entity was then given up and applied late, and the next report was `superseded`.

**Cause.** [G901](G901-an-unknown-retirement-swallowed-a-report.md)'s fix leaves alone the ticks that the client's own removals account for. The track kept that bound from time that the outage had given up.

**Fix.** When those ticks are given up, the bound goes back to the present, or to the last removal that has applied or still stands.

**Cost.** None.

**Tests.** `a_removal_from_an_outage_lets_no_abandoned_retirement_swallow_a_later_report` fails without the fix.
