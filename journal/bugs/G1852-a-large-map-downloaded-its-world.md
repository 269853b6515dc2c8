# G1852. The map of a large world downloaded every entity

**State:** fixed

**Found by.** A reading of [the index's](../less-than-a-region.md) list of what was left.

**How it showed.** A pause made a gateway download and play on every region that any map showed, which is 2.6 GB at 40 million. So did a large screen, whose cells were finer than the squares.
In a pause, a new gateway also downloaded each region that had not answered in 1.5 s. A caller without `max_age_s` downloaded all the regions if the mirror had one.

**Fix.** A grid of over 250,000 entities that allows old counts keeps its squares in a pause. The map asks for no finer cells once it cannot show entities.
A region has 30 s to give counts, and the mirror's regions stand beside squares in place of checkpoints. The tests are `a_populous_density_keeps_its_certified_counts_in_a_pause` and `detail.test.ts`.
