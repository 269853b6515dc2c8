# R3601. A report silently ends where one region halted

**State:** fixed in part

**Found by.** A tester who directed an exercise, on real processes.

**How it showed.** One group halted for good at tick 71, and the other played on. `baton orders` showed an order that applied at tick 272. The report lacked it, said that the recording ends at tick 71, and had no notice.

**Cause.** `commands/report.rs` takes the last tick that all regions have. `export` and `audit` also stop there without naming the halt.

**Fix.** The report and `export` name the regions whose recording ends over five seconds before another's, and say how far the others go.

**Left.** They still end there, since an entity's owner depends on its region's neighbours. `baton orders` has people's later orders, and `export` can take regions that are further away. `audit` says only which ticks it checked.

**Cost.** None.

**Tests.** `test_a_report_goes_on_beside_a_halted_region_or_says_that_it_does_not`.
