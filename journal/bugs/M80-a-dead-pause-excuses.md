# M80. A pause that no server held any more excused every later refusal

**State:** fixed

**Found by.** A second reader, attacking the fix of [M72](M72-schedules-between-inspections.md).

**How it showed.** By reading the simulator's judge after [M72](M72-schedules-between-inspections.md).

**Cause.** The judge kept the highest schedule that an honest server had ever taken. If that was a pause, and its holders died before it spread, no client's "the world is paused" was held against it
until a higher schedule came. Before M72 such a refusal failed the run.

**Fix.** The highest schedule counts only for three seconds after an honest server last held it, which is the time that a refusal may take.

**Cost.** None.

**Tests.** `a_pause_that_has_died_with_its_holder_excuses_no_later_refusal`.
