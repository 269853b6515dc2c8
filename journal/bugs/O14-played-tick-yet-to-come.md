# O14. A gateway said that a tick which had been acknowledged was yet to come

**State:** fixed

**Found by.** A second reader, attacking the fix of [O5](O5-overrun-pause.md).

**How it showed.** A group ran past a pause at tick 48, and acknowledged a write at tick 89. A gateway that had read nothing yet refused a snapshot at tick 89 as `out_of_range`. A watch's cursor is checked in the same way.

**Cause.** A given tick was held against the clock alone.

**Fix.** Before it refuses a tick, the gateway asks the regions how far they have got. If the clock stands and one does not say, the answer is `unavailable`.

**Cost.** That refusal takes a round trip.

**Tests.** `a_new_gateway_does_not_say_that_a_tick_which_was_played_past_a_pause_is_yet_to_come`.
