# B3161. A DIS or TAK entity kept another thing's name and kind

**State:** fixed

**Found by.** A tester of real hosts.

**How it showed.** In a pause a simulator began its next scenario, in which entity 1 was a helicopter. The world went on showing a fire engine called Engine 7, at the helicopter's place.

**Cause.** A report gives a kind and a label only to a new entity, and nothing compared them later.

**Fix.** When a source changes a thing's kind, name or type, the bridge compares them with its entity's. It relabels the entity, or replaces one of another kind. It does the same for an entity that an earlier bridge left, if its memory shows a change.

**Other options.** Comparing at every packet would undo each name that somebody gives an entity.

**Since.** The first fix erased names that people had given (B3701, B3702), and lost a change at a restart (B3704).

**Cost.** A DIS bridge reads all of its agency's entities after a start, and after each such change. The change shows about a second after the new place.

**Tests.** `test_an_entity_follows_its_sources_name_and_kind_through_a_restart_too` failed without the fix. `a_name_that_somebody_gave_stays_until_the_source_changes_its_own` has the rule.
