# W45. A test took a region for stopped before it had reached the pause

**State:** fixed

**Found by.** A test that failed once on a busy machine.

**How it showed.** `an_amendment_that_may_yet_be_enacted_or_has_been_is_not_reported_as_failed` failed once, on a machine with five times as much work as cores. It never saw the answer "it still may".

**Cause.** The test was wrong. It paused the clock, and expected that an amendment could then not be enacted. But a region that is behind still makes its blocks up to the pause, and one of those enacted it.
`baton amend submit` truly reported success, each time that it was asked. With servers that are stopped at random for up to 0.6 s, that happened in 3 runs of 24.

**Fix.** The test waits until the region has reached the pause's tick. Its assertions and limits are the same.

**Cost.** None.

**Tests.** That one.

**Attacked.** A second reader agrees, by reading: a pause promises no block after its tick, not that a region has reached it. The wait only makes sure of what the test took for granted, and every assertion and timeout is unchanged.
