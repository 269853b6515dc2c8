# G182. After the player was down, an earlier timed row undid a later cued one

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** `set @1 ready` fell due at tick 120, and `set @1 broken` was cued at tick 201, both while the player was down. It then played the cued row first, and the engine ended as `ready`.

**Cause.** Rows were sent in order of their `time`, and one with none came before all others. When a cue had been given played no part (`baton/src/injects/player.rs`).

**Fix.** A row's turn comes at its time or its cue, whichever is later (`injects/turn.rs`). The cue's moment is the time of its file, which the player corrects by its clock's error and turns into a tick.
So a cue still needs no server, and cues in one pause keep their order. A second cue for a row changes nothing.

A cued spawn may now have its turn after a row that names it, as a timed one always could. That row must [hold later ones back](G3-row-overtakes.md) from the moment when the spawn leaves, so the player then goes through the rows again.
No test fails without that: the later row first asks about its entity's birth, and could overtake only if the player's thread stalled for that whole round trip.

**Cost.** A cued row waits behind an earlier timed one that [no region has come near](G142-rows-dated-by-an-old-schedule.md).
If the machine's clock is stepped between a cue and its playing, or the folder is copied without its files' times, that row's turn is off by as much. It is still played, and only once.

**Tests.** `a_rows_turn_comes_at_its_time_or_its_cue_whichever_is_later_on_any_clock`, `a_late_player_keeps_the_order_in_which_times_came_and_cues_were_given`. A planted bug in `lab/planted/tools.toml`.

**Attacked.** Random timed and cued rows were played through nine kills of the player, with repeated cues, and cues before the start and in a pause. All 1,149 pairs of rows for one entity applied in their turn.
