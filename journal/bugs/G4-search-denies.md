# G4. A search denied a living entity

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** With one group 150 ms away, 1 of 42 searches for an entity that crossed to and fro ended as `not_found`.

**Cause.** The near group answered before the entity arrived, and the far one after it had left. Both denials were true, but of different moments.

**Fix.** A region remembers whom its neighbours have accepted (`region/src/departures.rs`), and reports them as released. A replica that denies is at most half a second behind,
and a search takes answers for two seconds. So an entity that crossed between two answers left within the three seconds that are remembered at the highest speed.

**Cost.** An entry in memory for each handoff, for 30 to 60 s at the usual speed: by arithmetic up to about 100 MB in the replica that a stampede of 60,000 a second leaves. No format changes.

**Tests.** `a_search_never_denies_an_entity_that_crosses_between_a_near_answer_and_a_far_one`.

**Attacked.** Its test fails without the fix. An old departure hid a far group's answer, which is [R10](R10-old-departure.md). The memory was not measured.
