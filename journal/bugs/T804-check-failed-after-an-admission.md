# T804. `baton check` failed a world of `baton init` after an admission

**State:** fixed

**Found by.** A tester of the operator's tools, by reading.

**How it showed.** It said that nothing in the folder showed which servers were ours.

**Cause.** It demanded the keys of all present members, and not of those who made the world.

**Fix.** Founders, or their heirs, count.

**Tests.** `test_a_folder_that_lacks_an_admission_can_name_the_new_agency`.
