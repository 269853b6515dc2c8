# A50. A retirement that named a halted region held up the real entity's commands

**State:** fixed

**Found by.** A second reader, attacking the fix of [A40](A40-a-named-retirement-out-of-order.md).

**How it showed.** Colluders forged a truck's id, and halted their region. The owner sent a `RetireSeen` for the forgery, and then a `Set` for the real truck, which stood in a sound region.
A minute later the `Set` had not been sent. Through a gateway, nobody could have commanded that truck until the region came back.

**Cause.** The fix of [A40](A40-a-named-retirement-out-of-order.md) has every later command for an id wait for such a retirement, and only the named region can answer that, even to say that it has expired.

**Fix.** After 40 ticks the retirement holds up only what would go to the region that it names (`client/src/commands/turns.rs`). That keeps each entity's order:
one that takes a command elsewhere is another entity, or has left that region since it was seen there, and then the retirement takes nothing.

**Cost.** The first commands after such a retirement wait for 40 ticks. The order is no longer kept for a retirement that names a tick still to come, in a region that the entity has yet to reach.

**Tests.** `a_retirement_in_a_halted_region_does_not_hold_up_an_entity_that_is_elsewhere`, `an_overdue_retirement_still_goes_first_in_the_region_that_it_names`.

**Attacked.** Random runs of commands and named retirements for one moving entity, with regions that stall, hide their blocks or drop lists, kept their order and got true answers in 900 seeds (`client/tests/session/turns.rs`, which keeps 100).
