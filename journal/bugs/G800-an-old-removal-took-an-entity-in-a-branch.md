# G800. In a branch, an old removal took the key's next entity

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A key was reported, removed and spawned anew. In a later branch its old rows were sent again. The removal retired the new entity, and the report moved it.

**Cause.** A branch's homes know of no removal, and a spawned entity has no report to compare with. [R708](R708-branch-revives-removed-key.md) mended only free keys.

**Fix.** From format 10 on, a region rejects a row as `expired` if the entity has no report, was born in the parent, and the row is from before the branch and less than 2 s after that birth.
At first it left those 2 s out, so a removal that had been dated ahead still took the entity.

**Cost.** Such a row is refused even if no removal had overtaken it.

**Tests.** `a_row_from_before_a_branch_spares_an_entity_that_its_parent_spawned_later`.
