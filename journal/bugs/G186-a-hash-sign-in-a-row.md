# G186. A `#` in a row's command silently dropped the rest of it

**State:** fixed

**Found by.** A tester of the clients, on real processes. It was seen once, and a test repeats it.

**How it showed.** The row `spawn vehicle --attributes Engine #7 --to …` made a vehicle that was called `Engine`, and stood still.

**Cause.** The command was split as a shell does, for which `#` begins a comment (`baton/src/injects/list.rs`).

**Fix.** `#` is a letter like any other. So that row is refused for its stray word, and `'Engine #7'` is taken as before.

**Cost.** A command cannot end in a comment. No document said that it could, and a list has a column for descriptions.
A row with a comment that an older program has sent must be taken out of the list.

**Tests.** `a_hash_sign_does_not_drop_the_rest_of_a_rows_command`.

**Attacked.** The stray word is refused, and `#r7` arrives as it was written.
