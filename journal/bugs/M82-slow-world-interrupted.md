# M82. A liar and a deaf server could interrupt a running world that was far behind

**State:** fixed

**Found by.** A second reader, attacking the fix of [M70](M70-a-lone-witness.md).

**How it showed.** In a test that attacked the fix of [M70](M70-a-lone-witness.md). The world was more than `outage_s` behind, and a sound group's blocks came more than two seconds apart.
Two servers of another group kept saying that they were interrupted, and a server of the sound group stopped its clock.

**Cause.** It set its own sighting aside, and went by what f+1 witnesses had said. But running servers spoke only when asked, so that was minutes old. It learned better only by asking once it had stopped.

**Fix.** While its ticks are too old to show that the world moves, a server tells its contacts so unasked, four times in each `outage_s`.

**Cost.** One short message to each contact every 15 s, in a world that is at least that far behind. No message has changed.

**Tests.** `a_liar_and_a_deaf_server_cannot_interrupt_a_world_that_is_behind_and_slow`.

**Attacked.** By reading only, and nothing was found. No liar can make a server speak more often, since that takes a quarter of `outage_s` of sighted progress, which is never put later than now.
