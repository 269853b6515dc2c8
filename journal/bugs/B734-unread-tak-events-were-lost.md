# B734. A TAK bridge that started in a pause, before the servers, lost events

**State:** fixed

**Found by.** A tester of the bridges' fixes.

**How it showed.** A fire was lost when the TAK server restarted. A position with 15 s to live timed out in the pause.

**Cause.** The fix of [B729](B729-a-greeting-by-the-wrong-clock.md) left events in the socket until the servers had told the time.

**Fix.** Events are read at once, and wait in `tak/intake.rs`. Each is judged by when it came, and ages only for as long as the clock has run since.

**Cost.** Up to 128 MiB of events wait in memory. Any more stay in the socket.

**Tests.** `test_an_event_that_waits_for_the_servers_in_a_pause_does_not_go_stale`.
