# F3323. A test of the player raced its servers' start

**State:** fixed

**Found by.** One run of the whole suite, on a machine whose load was near 400.

**How it showed.** The first run of the list in `a_player_that_lost_the_answer_to_its_own_copy_retires_no_second_entity_with_the_same_id` ended as `unknown`, since at tick 0 two regions each had the id.

**Cause, by reading.** The test sent its command before the servers had loaded their regions. The search in the entity's home then found nothing and went everywhere, where it found both, and rightly chose neither. It did not repeat in 42 runs on one core.

**Fix.** The test waits until all vote, as its sibling does. Its assertions are the same. [A second reader](../second-readings.md) found it as strict.

**Tests.** That test.
