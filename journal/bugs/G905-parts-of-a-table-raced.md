# G905. Python's parts of one table raced, and entities lost their kinds and labels

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** A table had 90 rows for each of 100 keys, and the first gave the kind and the name. In 9 calls of 12, every entity was a nameless vehicle.

**Cause.** Python sends a long table in parts, side by side. The short last part came first, and made the entities.

**Fix.** If the table has a column for a new entity, a part waits for those that share a key with it.

**Cost.** Such a table takes a round trip for every 8,000 rows or so, if its keys repeat.

**Tests.** `test_a_part_of_a_table_does_not_race_with_one_that_has_its_keys_first_row` fails without the fix.
