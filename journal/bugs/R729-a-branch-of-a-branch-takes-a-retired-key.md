# R729. A branch of a branch takes a retired key from an old card

**State:** open

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** With `--card`, a stolen key had its agency again. Nothing was said, and `baton check` passed.

**Cause.** R719's fix knows only the keys that the parent itself retired. A branch's world file keeps none.

**To try.** Keep retired keys in the world file of a branch.

**Tests.** `an_old_card_gives_no_retired_key_to_a_branch_of_a_branch`, which is expected to fail.
