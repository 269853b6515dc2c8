# R707. After a restart, a data folder passed its budget

**State:** fixed

**Found by.** A tester of long and heavy runs.

**How it showed.** A restarted server held 260 MiB with `--history-mib 200`, while its mate held 201.

**Cause.** A start took all that the last run had written to be as young as that run's end, so nothing was trimmed for `keep_ticks`.

**Fix.** The horizons move while the log is read, as they did when it was written. Only what was still young at a run's end is renewed.

**Tests.** `a_restart_does_not_push_the_disk_over_its_budget`.
