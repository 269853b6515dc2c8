# G116. The second of two columns of one name was passed over

**State:** fixed

**Found by.** A second reader, attacking the fix of [G105](G105-a-misspelt-cue-column.md).

**How it showed.** By attacking [G105](G105-a-misspelt-cue-column.md). An event list had the columns `cue` and `Cue`, and a row said yes in the second. The list passed its check, and the row was to play with no controller's word.
A second `time` or `command` was ignored in the same way. And in a population file with a column `People`, each settlement counted as one person.

**Cause.** The first column of a name was taken, and all others are ignored. A population file's names had to be in small letters, and `people` is optional.

**Fix.** A list that names `number`, `time`, `cue` or `command` twice is refused. `people` is found in either case.

**Cost.** A list with a second `Time` column of its own must rename it, and the message says so.

**Tests.** `a_second_column_of_one_name_is_not_passed_over`, `a_population_is_read_in_metres_or_degrees`.

**Attacked.** Both tests fail without the fix: the list with a second `Cue` passes its check, and the settlement of nine counts as one.
