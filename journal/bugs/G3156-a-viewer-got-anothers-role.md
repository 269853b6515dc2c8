# G3156. A viewer got another person's role, and one unit's name gave two units

**State:** fixed

**Found by.** A tester who directed an exercise, and a reader who sought the causes.

**How it showed.** The rows `Anıl Kaya,view` and `ANIL KAYA,control` made one token, which was listed as `view` and paused the world. The unit `KIR` gave command of both `kir` and `kır`.

**Cause.** Duplicates were sought by `folded`, but people and units were matched by `is_same_text`, which is for searches and is not transitive.

**Fix.** A person or a unit is identified by `folded` alone. A stored list may have two people with one key. Both tokens go on working, a revocation ends both, and a change is refused.

**Cost.** A unit `IŞIK` no longer covers an entity `Işık`, nor does `revoke` find a person so.

**Tests.** `test_names_that_only_a_search_would_join_are_two_people`, `test_an_old_list_with_one_name_twice_opens_and_a_revocation_ends_both` and `test_a_unit_in_capitals_is_one_unit` failed without the fix.
