# R3609. A catch-up outruns dead recorders, and can fill the disks

**State:** open

**Found by.** A reader of the limits. It has not been run.

**How it showed.** The hold stops a running world whose recorders are all down. A catch-up after an outage, or the backlog of a region that was halted, plays on regardless, and the servers keep all that it plays.

**Cause.** The fix of R1201 took those ticks out of the hold, since a catch-up had been interrupted beside a healthy recorder. The limits list this, but nothing shows that no fix is possible.

**Proposed fix.** Pace a catch-up by the hold, so that it waits for the recorders without being interrupted.

**Tests.** None. There was no time to write one.
