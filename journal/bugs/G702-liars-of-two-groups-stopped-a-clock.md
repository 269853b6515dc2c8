# G702. One liar in each of two groups stopped a gateway's clock, and set it back

**State:** fixed

**Found by.** A tester of lying servers.

**How it showed.** A gateway reached a liar and an honest server of each of two groups. `/v1/time` went from tick 268 to `interrupted` at tick 68, while the world was at 429. Commands failed as `unavailable`.

**Cause.** `Agreement` believed any f+1 agencies of the whole world. But each group may have f liars, of any agencies. The same two liars could deny a true outage. And one liar beside an honest server that was cut off could choose the tick.

**Fix.** It takes f+1 servers of one group, or of the council. The tick is never below what the council's entry counts as reached.

**Elsewhere.** The client's other counts of f+1 are within one group. `Offers` asks f+1 agencies at a time for an amendment, but then asks others, so liars cost it only time.

**Tests.** `a_liar_in_each_of_two_groups_makes_no_outage`, `a_liar_in_each_of_two_groups_hides_no_outage` and `a_liar_that_joins_a_lone_server_cannot_set_the_clock_back_beyond_what_the_council_has_reached`.
