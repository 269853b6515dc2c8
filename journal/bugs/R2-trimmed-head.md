# R2. After a long cut, a client stopped reading a region

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A client with an open stream was cut off for longer than `keep_ticks`. The stream rightly ended, but later streams got nothing from four healthy servers, and commands applied with no answer.

**Cause.** The region's head subscription stayed at the trimmed tick, and the other readers waited for it to reach them.

**Fix.** When a quorum says that the head's tick is trimmed, the head starts again from the readers that are left.

**Cost.** None.

**Tests.** `a_command_is_answered_after_a_cut_that_has_outlasted_the_history_of_a_stream`, `a_stream_from_a_tick_that_is_kept_goes_on_when_an_older_stream_is_trimmed`.

**Attacked.** Both tests fail without the fix. Reading found nothing more.
