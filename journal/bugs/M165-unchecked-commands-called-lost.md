# M165. Commands that could not be checked were counted as lost

**State:** fixed

**Found by.** Drills of a stampede on 0.45 cores.

**How it showed.** Three runs reported 43, 15 and 1 commands as `lost`.

**Cause.** `report_lost` counted a command before it found that its tick lay beyond the last that was checked. Regions were over a minute behind when those runs ended.

**Those 59 were only that.** Each count came with exactly one report, either `Uncheckable` or `LostCommand`. The log keeps the first 16 reports of each kind, and a drill lists all that it keeps as violations,
but for `Uncheckable`. All three runs had no violation, and exited with 2 and not 1. So none had a `LostCommand`: each of the 59 was acknowledged at a tick after its region's last checked one, and history had not
answered it otherwise. That shows that nothing was found lost. It does not show that they were in the history, which those runs did not record.

**Fix.** They are counted as `unchecked`, and still fail the run.

**Tests.** `crates/audit/tests/audit/doctored_commands.rs` demanded `lost == 1` of such a command. It now demands `lost == 0` and `unchecked == 1`.

**Attacked.** The changed test is as strict: the audit must still fail, and both counts are exact.

**Run again.** The same stampede ran twice at `269953dc`, on 0.90 and 0.65 cores, and once on the release, on 0.97. None had a command lost or unchecked, so the case itself did not recur.
A starved `evacuation` on the release did report 137 as lost, with exit code 2, and complained of commands "acknowledged after the recording ends". Its history was not kept.
