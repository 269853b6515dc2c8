# T715. A quoted cell after a space was split

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** In `person, 100, 100, "Smith, John"`, with the last cell left out, the name was `"Smith` and the type `John"`.

**Cause.** After a space, the CSV reader takes a quotation mark for text. The row then happened to have the right number of cells.

**Fix.** A row in which such a mark is closed in a later cell is refused, with the cause.

**Tests.** `a_quoted_name_after_a_space_is_not_split_into_two_columns`.
