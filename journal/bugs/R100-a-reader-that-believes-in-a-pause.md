# R100. A reader that took the world for paused stayed with a replica that sent nothing

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 3000084012032 the observer was told that a region keeps nothing from before tick 733. It needed tick 668, and was connected all along to an honest replica that had it for seconds.
Its source was a replica that was cut off at tick 117. For eleven seconds it asked no other.

**Cause.** A client looked for another replica only once a block was late by its schedule, and by the observer's schedule that tick was not due.
It was right not to believe the later ones: of the servers that held them, one was a twin, and one was shunned for what was forged with its retired keys.
The same befalls any reader of a group that has missed a pause, if its source is cut off or lies. It hears nothing while the region runs on, and loses its place after `keep_ticks`.

**Fix.** A stream whose next block is not due asks its replicas how far they are, twice a second (`Subscription::step`). If one says that it has the block, the usual inquiry follows at its usual pace.
That also has the stream ask again if every replica has refused it during a pause.

**Cost.** In a paused world, a reader asks each of its servers two small questions a second, and at most ten for many regions or if a liar claims to be ahead. A running world sends it twenty blocks in that time.

**Tests.** `a_reader_that_takes_the_world_for_paused_still_finds_the_replicas_that_have_more` and `a_reader_of_a_paused_world_asks_little`. The seed is in `seeds_that_once_failed_pass`.

**Attacked.** By reading only. Each inquiry puts the next one off, so a paused client cannot spin, and a liar's false claim only brings it to the stated pace.
