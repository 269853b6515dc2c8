# M3615. After an outage, the alerts blame sound servers

**State:** open

**Found by.** A tester of real hosts, on real processes.

**How it showed.** Two of four servers were down for longer than `outage_s`, and came back. Until the resume, the others said that round 0 lacked their votes, and `BatonStalled` kept firing. No alert says that the world waits for `baton clock resume`.

**Cause.** M716 keeps a stall through an interruption on purpose, but `diagnose` goes on counting votes for a tick that is not due. No rule in `deploy/alerts.yml` reads `clock_interrupted`.

**Proposed fix.** Give the reason `interrupted` once a quorum is heard again. Add an alert for that, which silences `BatonStalled` and `BatonTicksLate`.

**Tests.** None. It is a race: now and then the group commits once more as the servers return, which ends the stall.
