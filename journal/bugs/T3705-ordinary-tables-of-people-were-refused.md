# T3705. Ordinary tables of people were refused, and a repeated header became a person

**State:** fixed

**Found by.** A tester of the fixes.

**How it showed.** The title `Crew list,,updated 3 March` was refused as a person's row, and a column `#` as not understood. A second header in another letter case made a commander called `Name`, as in format 11.

**Cause.** The fix of T3157 took any row with a name and units for a person's. Nothing is left of `#` in snake case. A repeated header was compared byte for byte.

**Fix.** In a table with roles, a row above the header is a person's only if it has a role, or names somebody who is listed. `#` is read as `number`. A repeated header may be in any letter case, in every kind of table.

**Cost.** A new person whose row has no role, and is above the header of a table with roles, is passed over and granted nothing. In a table with no roles, a title that fills the name's and the units' cell cannot be told from a person, and is still refused.

**Tests.** Each case of `test_a_title_a_column_of_numbers_and_a_repeated_header_are_nobody` failed without the fix.
