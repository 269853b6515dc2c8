# G954. Python's `report` ignores an index of ticks, and NumPy's masks

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** The rows of a data frame whose index was `tick` were dated now. A masked cell was sent as the value under its mask, so an entity was put at a place that nobody had reported.

**Cause.** Only an index named `key` was read. And `np.asarray` drops a mask.

**Fix.** Each level of an index counts as the column that it names. A masked cell is empty, as NaN is.

**Cost.** An index of numbers that is named `name` is now refused, as such a column is.

**Attacked.** A tester found that a masked kind or attributes, and an index with a level twice, refused the table. Both are mended.

**Tests.** `test_a_frames_index_gives_the_columns_that_it_names` and `test_a_masked_cell_is_empty`, which were seen to fail without the fix.
A second reader saw `test_a_masked_kind_or_attributes_is_the_default` fail without the second fix, and without only its line for attributes. A level that comes twice had no test, and is now a case of the first.
