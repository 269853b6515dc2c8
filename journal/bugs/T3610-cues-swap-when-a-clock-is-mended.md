# T3610. Two cues are played in reverse once a clock is put right

**State:** open

**Found by.** A tester of real hosts, on real processes.

**How it showed.** A controller's machine was ten minutes fast. In a pause she cued "drive off", mended the clock, and cued "stop". After the resume "stop" applied first. The truck drove on for good, and both rows were reported as applied.

**Cause.** A cue holds only the machine's wall time, and `Turn::new` sorts by that, less the clock's present error. By reading, cues are ordered against timed rows, and inherited by a branch, in the same way.

**Proposed fix.** Give each cue a serial number, always note the clock's error in it, and order by those.

**Tests.** `test_cues_keep_their_order_when_the_clock_is_put_right_between_them` is expected to fail.
