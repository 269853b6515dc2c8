# S1890. A liar's sketches cost its mates far more than they cost it

**State:** fixed

**Found by.** A second reading of [sketches](../sketches.md#a-second-reading).

**How it showed.** A leader could sketch 40 ticks at every height, even in a pause, and then propose one. Its mates executed them, and counted that as a hiccup of their own, which raises a leader's budget and every timeout.
A censor could sketch the crowd and propose a block without it. Each of its blocks then took as long as a heavy one, and that lateness was excused.

**Cause.** A proposal that runs ahead of the clock is refused, but nothing judged a sketch. Nor did anything follow from a block that differed from one.

**Fix.** A sketch is begun only once its last tick could be proposed. One that its block belies excuses no lateness, and its builder's sketches are ignored for 10 s.

**Tests.** `a_sketch_is_not_executed_before_an_honest_leader_could_have_sent_it`, `no_sketch_plays_the_ticks_after_a_pause` and `a_leader_whose_block_belies_its_sketch_wastes_no_second_execution_for_ten_seconds`.
