# G1233. A retirement that was given up undid a later boarding

**State:** fixed

**Found by.** Trials of [calls that are given up](../given-up-calls.md), by reading the code.

**How it showed.** A vehicle's `retire` or removal was given up while a slow leader had it. A person's `board` of that vehicle was then confirmed, and the vehicle vanished afterwards.

**Cause.** A `board` stands in the person's queue, so it overtook nothing in the vehicle's.

**Fix.** It also overtakes whatever would end its vehicle.

**Tests.** `the_end_of_a_vehicle_that_is_given_up_does_not_undo_a_later_boarding`, which fails without the fix.
