# G205. A command for another agency's restless entity was never answered

**State:** fixed

**Found by.** The simulator, in seed 10502054148, before any release had it.

**How it showed.** An agency commanded a patrolling entity that was not its own. The command was still unanswered 15 s after the healing.

**Cause.** No pinned copy could catch the entity, so the client's copies [waited](../one-copy.md) for it. An entity that came in woke only its own agency's copies. So each wait ended as `Missed`, and the next began.

**Fix.** It wakes every agency's. A foreign one is rejected as `WrongAgency`, as a pinned copy is.

**Cost.** An arrival looks at each agency that has copies waiting in that region, which is usually none.

**Tests.** `a_copy_that_waits_for_another_agencys_entity_is_rejected_when_that_comes_in`, which replaces the case of an older test that asserted the fault. The seed is in `seeds_that_once_failed_pass`.
