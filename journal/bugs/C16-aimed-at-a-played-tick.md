# C16. After the clock was set back, a command was aimed at a tick that its region had played

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 3000000000068, once it had taken another course, a group had missed a slower schedule and run 200 ticks ahead. The client had read it that far. A later schedule set the clock back, and the next command ended as unknown, with `Trimmed`.

**Cause.** When the clock is set back, the client forgets how far it has read each region, since that may have gone by the old clock. It then aimed its list at a tick that the region had played and no longer kept, and could not read what had become of it.

**Fix.** It keeps the newest tick that it has seen each region play, and aims after that (`client/src/commands/watch.rs`).

**Cost.** None.

**Tests.** `after_the_clock_is_set_back_no_list_is_aimed_at_a_tick_that_its_region_was_seen_to_play`.

**Attacked.** With a replica that lies in four ways, in each seat (`a_liar_cannot_move_the_tick_that_is_aimed_at_after_the_clock_is_set_back`). The tick that is kept comes from a certified block, or from the word of 2f+1 replicas that it is trimmed, so f liars cannot move it. An outage gives ticks other times and undoes none, so it stays true.
