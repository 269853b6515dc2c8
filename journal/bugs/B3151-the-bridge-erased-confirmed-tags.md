# B3151. The TAK bridge erased tags that people had had confirmed

**State:** fixed

**Found by.** A tester of the connectors.

**How it showed.** Staff tagged 1,000 fires while the bridge dialled again. Between 10 and 20 of those tags were replaced by `unconfirmed` alone.

**Cause.** A command gives an entity's whole list of tags. The bridge read the list, and sent it back some ticks later with its own tag added or taken off.

**First fix, since removed.** The bridge followed the region's blocks from its reading to its command, and gave back any list that it had replaced. That list was missing for a second, and for good if the bridge stopped, if somebody wrote the short list back, or if the entity crossed a border.

**Fix.** The command has the tick of the reading, and [its region refuses it](../order-of-writes.md) if the entity has been written since. The bridge then makes the list anew at its next search.

**Cost.** Such a tag comes a search later, which is about a second. So does an entity's first, in a region that has bare writes all the time. The subscription to each region is gone.

**Tests.** `test_a_tag_is_never_missing_while_the_bridge_adds_its_own` failed before. `test_tags_that_are_given_while_the_bridge_adds_its_own_are_kept` is unchanged, and `tags_that_are_overtaken_are_made_anew_from_the_next_reading_and_keep_their_place` has the rule.
