# T805. A player that was restarted in an outage played rows before their time

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** Every server went dark just before a spawn and a closure fell due. After the resume both applied some ticks early.

**Cause.** A copy in the journal is valid from its region's next tick. Only its list held it back, and the repeat got a new list.

**Fix.** A repeat is not valid before its row's time.

**Tests.** The last case of `a_row_that_never_left_and_is_then_put_off_plays_at_its_new_time_or_cue`.
