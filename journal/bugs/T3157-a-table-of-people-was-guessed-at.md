# T3157. A table of people was loaded without the columns and rows that were not understood

**State:** fixed

**Found by.** A tester who directed an exercise.

**How it showed.** With a column headed `Roles`, an observer whose row said `view` and `all` retired an engine. `Ends` gave 30 days. In a sheet that had been sorted with its header, Ann's row was skipped, and she kept all units.

**Cause.** An unknown column was passed over unless it looked like `expires`, and a row above the header unless it had a role.

**Fix.** Every column that has a value must be read, or be known to say only who somebody is, or be named as a note. That covers a column with no name, a second name for one column, and a second header. A row above the header is refused if it could be a person's, or if it names somebody who is listed. Any other is a title, and grants or keeps no right.

**Other options.** More lookalikes would each be a guess that the next sheet defeats, and none would catch `Active`. Demanding the header in the first row would refuse ordinary tables.

**Cost.** A table with another column must have it deleted or renamed once. In a table with no roles, a title that fills both the name's and the units' cell is refused.

**Tests.** Each case of `test_a_table_that_is_not_understood_is_refused_with_the_cause` failed without the fix.
