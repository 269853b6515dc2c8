# B1003. A packet that waited for a stalled bridge is taken to be from now

**State:** open

**Found by.** A tester of the clients.

**How it showed.** In [B900](B900-a-missed-resume-left-tracks-behind.md)'s case, the sender repeated its packet while the bridge was stalled. The truck was 17 m on and not 77, for DIS and for TAK, until its next packet. The last release does that too.

**Cause.** A packet is dated when it is read, and not when it reached the machine.

**Weighed, and not built.** The kernel can stamp a datagram, which would mend DIS, where the next heartbeat does so within 5 s. That takes a further library, and was not tried. The kernel keeps no time for each of a stream's events.
A TAK event could be dated by its own time, within the stall, but a slow phone's track would then be thrown ahead, as in [B745](B745-a-new-link-throws-a-track-ahead.md).

**Tests.** `test_a_track_goes_on_from_a_resume_that_the_bridge_has_missed` is expected to fail where the packet is repeated.
