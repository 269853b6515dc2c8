# R729. A branch of a branch takes a retired key from an old card

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** With `--card`, a stolen key had its agency again. Nothing was said, and `baton check` passed.

**Cause.** R719's fix knows only the keys that the parent itself retired. A branch's world file keeps none.

**Fix.** A branch's world file lists the keys that its forebears retired, by an amendment or by `--card`. The id leaves them out, since agencies may know of different amendments.
A branch that format 8 or 9 made has no such list.

**Tests.** `an_old_card_gives_no_retired_key_to_a_branch_of_a_branch`.
