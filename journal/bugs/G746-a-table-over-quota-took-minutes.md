# G746. A table that was far over its quota took minutes to be refused

**State:** fixed

**Found by.** The author of the fix of [G738](G738-a-large-fleet-never-appeared.md), which caused it. No release had it.

**How it showed.** Ten tables of 50,000 new keys, with 4 KB of attributes each, had no answer after 170 s.

**Cause.** A region rejects an entity for its size only once it has all of it. The rows no longer timed out, so all 2 GB had to pass through the budget.

**Fix.** When a region has no room for a row's entity, the client refuses that table's other free keys for the region whose entities are no smaller (`reporting/shortages.rs`). One send begins at most 256 KiB of entities, so few are bound by then.

**Not taken.** Letting those rows time out would bring back `unknown` in a sound world.

**Cost.** Such a refusal rests on the certified rejection of another row.

**Tests.** `a_table_that_is_far_over_its_quota_is_refused_without_being_sent_whole`.
