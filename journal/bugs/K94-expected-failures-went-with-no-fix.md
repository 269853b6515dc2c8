# K94. Expected failures were removed with no fix

**State:** fixed, but for one planted bug

**Found by.** A reader who compared the fault tests with those of `89dbdb8d`.

**How it showed.** M36's test was deleted, and the bug called a limit. Seed 1000076008038 was put at the end of a list whose test stops at its first failure.

**Fix.** Both [run again](../restored-tests.md), and are expected to fail. One planted bug is still demanded of a script alone, and not of the simulator.

**Tests.** `retired_keys_cannot_mislead_a_reader_that_has_heard_of_no_amendment` and `a_world_on_small_links_recovers_from_a_pile_of_batches`.
