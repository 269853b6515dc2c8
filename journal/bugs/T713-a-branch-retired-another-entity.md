# T713. A branch retired another entity than its parent did

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A controller gave a call sign to a relief engine. `retire 'Engine 7'` then retired the first engine in the parent, and the relief in a branch.

**Cause.** Names were looked up again, at the start of the branch.

**Fix.** The journal keeps each name that a player has looked up, and a branch inherits them. If another entity has such a name at the branch's start, the row is refused, with both ids.
The first fix kept the parent's meaning. A second reader refused that: the manual promises the bearer at the branch's start, and a row that was written in the branch retired the wrong engine.

**Tests.** `a_name_does_not_change_its_meaning_in_a_branch`.
