# K51. A halted region blocks its share of all new keys and removals

**State:** open

**Found by.** A reader of the documents.

**How it showed.** As [B740](B740-a-halt-holds-up-cars-elsewhere.md).

**Why some such wait must stand.** Take two groups that are cut off from each other, with a gateway beside each. Both gateways report one new key, each in its own side's region. Neither side can tell the cut from a halt of the other.
If both made an entity, the key would have two, which P8 forbids. So one of them must wait, and it waits just the same if the other is truly halted.

**What the proof does not cover.** With three groups or more, a majority of three homes would outlast one halt. That needs a ballot among regions for each key, and three times the steps and records. It was not built.

**Tests.** `test_cars_set_off_in_a_sound_region_while_another_is_halted` is expected to fail.
