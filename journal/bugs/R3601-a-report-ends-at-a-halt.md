# R3601. A report silently ends where one region halted

**State:** open

**Found by.** A tester who directed an exercise, on real processes.

**How it showed.** One group halted for good at tick 71, and the other played on. `baton orders` showed an order that applied at tick 272. The report lacked it, said that the recording ends at tick 71, and had no notice.

**Cause.** `commands/report.rs` takes the last tick that all regions have. `export` and `audit` also stop there without naming the halt.

**Proposed fix.** Have all three read one account of each region's believed ticks. Name the regions that end early, and list the others' later orders.

**Tests.** `test_a_report_goes_on_beside_a_halted_region_or_says_that_it_does_not` is expected to fail.
