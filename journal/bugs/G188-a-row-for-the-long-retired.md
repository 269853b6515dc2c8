# G188. A row for an entity whose retirement is forgotten is rejected only after ten minutes

**State:** fixed

**Since format 9.** A command has [one copy outstanding](../one-copy.md), so it can be given up as soon as that has been turned away. The player now searches for the entity after a second, as `baton send` does. The rest of this file is of format 8.

**Found by.** A tester of the promises, on real processes.

**How it showed.** An entity was retired at tick 74, and a row for it was due at tick 12,800. It was rejected at tick 24,825. In a branch, which forgets retirements at once, the next row for that entity waited behind such a row. Every outcome was true.

**Cause.** No region rejects a command for an entity that it has forgotten. The player looks for the entity only once the command has expired, and a row is valid for as long as a command can be (`baton/src/injects/player.rs`).

**Fix.** None was tried. Until the command has expired it could still apply, if the search is wrong or the entity is yet to be born. So an earlier answer needs a shorter validity, on which the promise that a row applies exactly once rests.

**Cost.** None.

**Tests.** Expected to fail: `a_row_for_an_entity_whose_retirement_is_forgotten_ends_as_soon_as_a_command_would`.
