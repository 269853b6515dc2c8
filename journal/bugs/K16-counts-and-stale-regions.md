# K16. Stale regions show retired entities, and counts can be off by those that cross

**State:** not a bug

**Found by.** A reader of the documents.

**How it showed.** Three things, each as `docs/gateway.md` describes it.

- A stale region is shown as of its own last tick, which the answer names. It truly had the entity then. Hiding it for a retirement elsewhere would let a forgery's hide the real one ([A21](A21-an-id-that-two-entities-have.md)).
- The density counts a region that is not in the mirror from its checkpoint, and names that tick. Two regions' ticks can be a minute apart, so no rule for crossings could make their sum exact. Live regions count each entity once.
- `Status` counts live entities, which a frozen one is not.

**Tests.** `the_density_of_live_regions_counts_everyone_once_under_their_owner`, `a_region_that_is_counted_alone_counts_those_that_it_has_released_until_it_has_their_verdicts` and `one_that_returns_from_a_stale_region_is_gone_when_it_is_retired`.
