# T713. A branch retired another entity than its parent did

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A controller gave a call sign to a relief engine. `retire 'Engine 7'` then retired the first engine in the parent, and the relief in a branch.

**Cause.** Names were looked up again, at the start of the branch.

**Fix.** The journal keeps each name that a player has looked up, and a branch inherits them. Other names are still looked up at its start.

**Tests.** `a_name_means_in_a_branch_what_it_meant_to_the_parents_player`.
