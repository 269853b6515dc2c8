# B806. A bridge that was stalled removed things that had never been silent

**State:** fixed

**Found by.** A tester of the clients. A tester of the bridges had the missed pause as a lead.

**How it showed.** After a stall of 14 s, DIS things came back with new ids and without their loans. A TAK crew timed out in a pause that the bridge had missed.

**Cause.** The stopwatch of silence ran while the bridge could hear neither its source nor the clock.

**Fix.** After a gap of over a second between two looks at the clock, each thing gets back the time for which the clock stood, or else up to 12 s in which to be heard again.

**Cost.** A thing that did fall silent in a stall or an outage stays for up to 12 s after it.

**Tests.** `test_a_thing_keeps_its_entity_though_a_stalled_bridge_has_lost_its_packets`, `test_nothing_times_out_in_a_pause_that_the_bridge_has_missed`, `a_thing_is_not_silent_while_the_bridge_is_deaf_or_the_clock_stands`.
