# T707. A branch refused a list that had retired or renamed what it named

**State:** fixed

**Found by.** Two testers, of exercises and of the operator's tools.

**How it showed.** After `retire 'Engine 7'`, a branch from a later tick refused the whole list.

**Cause.** The names of sent rows were settled again, against the branch's genesis.

**Fix.** A sent row keeps the ids that it was sent with. A name that nothing had at the branch's start stands for what it did in the sent rows. The journal already had each row both as written and as signed, so this holds for old journals too.

**Tests.** `a_branch_plays_on_a_list_that_has_retired_or_renamed_what_it_names`.
