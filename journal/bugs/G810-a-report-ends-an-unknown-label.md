# G810. A report ends an unknown label or offer too

**State:** fixed

**Found by.** A tester of the gateway, on real processes.

**How it showed.** A `label` and then a `drive` were `unknown`. After the next report both were `expired`. Their tickets said so truly.

**Cause.** The fix of [G804](G804-an-unknown-command-undid-a-report.md) gives up all commands up to the last move. Without it, an old `retire` undid a confirmed report, which is worse.

**Fix.** Only the moves are given up.

**Tests.** `a_report_ends_no_abandoned_command_but_a_move` fails without the fix.
