# A700. A vehicle that is turned back as it reaches a held border never leaves it

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** A column of 300 drove at a halted region, one to a tick, and one batch turned them all back. All 300 drives applied. One vehicle stayed `held`, though its plan led away.

**Cause.** Commands come before wakes. In the tick in which an entity reaches a border with no room, it is still free, and its motion is already outside the region.
A `Drive` or a `Steer` starts the new motion there, so the entity must cross before it can turn back. A rider who gets off in that tick is put there too.

**Fix.** A motion that a command gives starts from the nearest point of the region, which is where everyone is shown the entity.

**Cost.** It changes the events of blocks, so it took [format 10](../format10.md).

**Test.** `a_vehicle_that_is_turned_back_as_it_reaches_a_held_border_leaves_it` and `a_rider_who_gets_off_as_its_vehicle_reaches_a_held_border_stands_on_this_side`, in `crates/region/tests/region/turns.rs`.
