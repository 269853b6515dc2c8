# G902. A row from an outage undid one from after the resume

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** Reports and removals with no tick ended as `unknown` in an outage. After the resume, new reports were `applied`, and then the old rows undid them.

**Cause.** Such a row gets the tick that is due, and an outage sets the clock back. So the older row had the later tick.

**Fix.** No row is signed until its region has certified the row's tick, unless its caller dated it ahead. So no copy is from time that can be given up. A bulletin that still waits for that when a row of it ends as `unknown` is taken back.
The last tick before a pause or an outage is still due as the clock starts again, so rows with no tick then get the next.

**What failed.** Two fixes let the old row go, and outbid it from the client's memory.

- The first dated the next row after the old one, and sent it at once. That then superseded later rows for up to a second, and broke the promise that the default tick is now.
- The second had the next row wait for the clock. A tester showed on real processes that memory is the wrong place. A restarted gateway or TAK bridge, or a second gateway, had its confirmed report undone, or its entity erased. And an old row from the very tick at which the world stopped still won.

**Not taken.** Every client could hold its rows for a second after each resume. The schedule does not tell an outage from a pause, so a `step 20` would take no reports.

**Cost.** A row from the present waits for the block of its tick. That is nothing where a block is certified well within a tick, a tick or two among distant agencies, and the whole lag in a region that is behind. On `field-feeds.toml`, in three runs each, a report's median is 298 to 301 ms and its p99 362 to 402, against 251 to 262 and 321 to 342 at `066d6f8d`. That is with all the fixes since then together. Of 1,500,000 reports, 58 to 90 are now superseded by a newer one while they wait, against none.
Bulletins that wait for the last 20 ticks do not hold up the next.

**What it missed.** [G1040](G1040-a-waiting-row-from-an-outage-undid-a-later-one.md) and [G1041](G1041-a-step-of-one-tick-took-no-report.md).

**What follows from the ticks.** A row that its caller dates ahead wins over all from before its tick, also across an outage. And a row that gives the very tick at which the world stopped is no newer than another of that tick.

**Tests.** `an_undated_row_from_an_outage_does_not_undo_one_from_after_the_resume`, and those of `reports/outages.rs`. Its first two were seen to fail with only the first fix, and the other two with only the second.

## A second reader on `reports/order.rs`

**As strict as before.** The file is newer than `066d6f8d`, and took no test from elsewhere: `reports.rs` has lost only lines of imports. Its own history changes four tests, those of G752, G753, G810 and G811.
Each lost its mark as a known issue, and kept its faults, timing and assertion. That of G810 gained an assertion, and that of G753 finds the same key through a shared function.
One gap was in this bug's first test. It sent only rows with no tick through one client, so it could not see that they were dated ahead. The newer tests close that.
