# K1. With a forged id, one command could apply to both entities

**State:** limit

**Found by.** A reader of the documents.

**How it showed.** By reading, in two cases. Both take more than f colluders.

- **The copy's region cannot be read.** That went with [G700](G700-a-command-applied-twice.md), since only that region now ends the copy.
- **The command was under way in format 8, and is no retirement.** That is open.

**Why no fix closes the second.** Format 8 signed a command for several regions at once. Two such copies can be in blocks that were locked before the upgrade, and those must execute as they did. Sending it again adds one more copy.

**A second reader's verdict.** That stands. The copy that is sent again could be spared by a recall, as a retirement's is. But regions recall only retirements, and the two old copies would remain.

**Tests.** `one_command_does_not_retire_a_forgery_in_one_region_and_the_real_entity_in_another`. `a_command_of_format_8_that_is_sent_again_changes_only_one_of_two_entities` is expected to fail.

**In format 11.** It takes more than f colluders, and a command that was under way in format 8. The answer names one region in which it applied.
Test: `a_command_of_format_8_that_reaches_two_entities_applies_once_to_each_and_its_answer_names_a_region`.
