# G902. A row from an outage undid one from after the resume

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** Reports and removals with no tick ended as `unknown` in an outage. After the resume, new reports were `applied`, and then the old rows undid them.

**Cause.** Such a row gets the tick that is due, and an outage sets the clock back. So the older row had the later tick.

**Fix.** When a row that the gateway dated turns out to be ahead of the clock, its bulletin gets no new copy. If one has left, the key's next rows without a tick wait until the clock has passed the old row's, and are dated then.
The newest of those that wait wins. No row without a tick takes effect before the tick that it was given.

**A first fix** dated the next row after the old one, and sent it at once. A tester found that it then superseded later rows for up to a second, from other gateways or with their true ticks.
It also broke the promise that the default tick is now. And it noticed a clock that had gone back only at the next review, up to a second later.

**Cost.** Such a key's first row after the resume waits for up to about a second. In a region that is over a second behind the clock, a row with no tick waits up to two seconds longer than one with a tick, as a command does.

**What follows from the ticks.** The old row may still apply, as any that is `unknown`. It then wins over rows from before its tick that give their own tick, or came through another gateway.

**Tests.** `an_undated_row_from_an_outage_does_not_undo_one_from_after_the_resume` fails without either fix. `the_first_row_after_an_outage_supersedes_no_later_one` and `of_the_rows_that_wait_after_an_outage_the_newest_wins` were seen to fail with only the first.
On real processes, with two gateways and 24 keys, 4 runs of 10 had a later row superseded before, and none of 8 after.

## A second reader on `reports/order.rs`

**As strict as before.** The file is newer than `066d6f8d`, and took no test from elsewhere: `reports.rs` has lost only lines of imports. Its own history changes four tests, those of G752, G753, G810 and G811.
Each lost its mark as a known issue, and kept its faults, timing and assertion. That of G810 gained an assertion, and that of G753 finds the same key through a shared function.
One gap was in this bug's first test. It sent only rows with no tick through one client, so it could not see that they were dated ahead. The two newer tests close that.
