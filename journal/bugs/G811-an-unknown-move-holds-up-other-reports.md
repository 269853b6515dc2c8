# G811. One unknown move holds up a gateway's other reports for that region

**State:** fixed

**Found by.** A tester of the gateway, on real processes.

**How it showed.** With `--timeout 1`, another truck's reports were `unknown` for 4 s. At speed 0.1 they waited 14 s.

**Cause.** The fix of [G804](G804-an-unknown-command-undid-a-report.md) dates the whole bulletin up to 100 ticks ahead, and its lane is busy until then.

**Fix.** Only that key waits, outside any bulletin, and only until the copy has ended.

**Tests.** `an_abandoned_move_holds_up_no_report_of_another_entity` fails without the fix.

**Attacked.** In a pause that key waited until it was `unknown`. It is now refused, as other rows are: `a_report_behind_an_abandoned_move_is_refused_in_a_pause` fails without that.
