# G301. A wanderer was awaited where it never came again

**State:** fixed

**Found by.** The simulator, in seed 10503108887, before any release had it.

**How it showed.** Five commands for one entity were unanswered 15 s after the healing. Its stays lasted 8 to 27 ticks, and a round trip one.

**Cause.** It crossed just after each wait had been called off. That kept the chase going and doubled its patience, so no pinned copy was ever sent.

**Fix.** After such an escape a pinned copy is tried before the next wait.

**Cost.** None that showed in 400 chases round a corner.

**Tests.** `an_entity_that_escapes_a_wait_is_sent_a_pinned_copy_before_it_is_awaited_again`, and the seed.
