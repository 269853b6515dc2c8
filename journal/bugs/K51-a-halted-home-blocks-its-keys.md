# K51. A halted region blocks its share of all new keys and removals

**State:** open

**Found by.** A reader of the documents.

**How it showed.** As [B740](B740-a-halt-holds-up-cars-elsewhere.md).

**Why some such wait must stand.** Take two groups that are cut off from each other, with a gateway beside each. Both gateways report one new key, each in its own side's region. Neither side can tell the cut from a halt of the other.
If both made an entity, the key would have two, which P8 forbids. So one of them must wait, and it waits just the same if the other is truly halted.

**What the proof does not cover.** With three groups or more, a majority of three homes would outlast one halt. That needs a ballot among regions for each key, and three times the steps and records. It was not built.

**A second reader's verdict.** The proof stands for new keys. A single home for all keys would spare the other group's halts, and make that home's stop every key. Any other rule for homes also changes what checkpoints hold.
It does not cover the removal of an entity that the gateway follows. That entity's region has retired it, and its tombstone supersedes older reports, as after a `retire` by id. So such a row could be confirmed without the home, unless it is dated ahead, which only the home tells a branch ([G806](G806-a-branch-forgot-a-removal-dated-ahead.md)).
That is not built. The entity is gone all the same, and `unknown` is what the manual promises of the row. A caller that left on the confirmation would leave the key bound ([G739](G739-a-killed-removal-leaked-quota.md)).

**Tests.** `test_cars_set_off_in_a_sound_region_while_another_is_halted` is expected to fail.
