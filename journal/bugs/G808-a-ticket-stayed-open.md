# G808. The ticket of a command for a long-retired entity stayed open

**State:** fixed

**Found by.** A tester of the whole system, with a checker of what clients sent and were told.

**How it showed.** The command ended as `unknown` in a cut. Long after, its ticket still said that it might take effect.

**Cause.** Only a caller that waited had the gateway search for the entity.

**Fix.** So does one that looks the ticket up.

**Cost.** That look-up takes a search, if the command's region lacks its entity.

**Tests.** `the_ticket_of_a_command_for_an_entity_that_no_region_remembers_ends`.
