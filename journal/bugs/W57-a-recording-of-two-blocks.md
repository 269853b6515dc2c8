# W57. A test left out the last block of a recording, and expected that to show

**State:** fixed

**Found by.** A test that failed twice on a busy machine.

**How it showed.** In `an_export_does_not_take_a_spoilt_block_for_the_end_of_its_recording` the export succeeded, with ticks 0 to 40.

**Cause.** The test was wrong. It recorded 60 ticks and left out the second block. Servers that start late make blocks of 40 ticks, so the second was the last, and what remained was a sound recording.

**Fix.** It records more ticks than two blocks can hold. Its assertions are the same.

**Cost.** None.

**Tests.** That one.

**Attacked.** A second reader agreed that the test was wrong, and that the block which is left out is now never the last.
