# A19. Snapshots and exports omit an entity that is set aside

**State:** open

**How it showed.** Colluders forged a truck's id while it was crossing, and the real one was refused and set aside ([A5](A5-a-forged-id-erased-a-release.md)).
An export lists it while it is frozen, and then only the forgery until it is restored. So does a snapshot. Nothing is lost: checkpoints and branches keep it.

**Cause.** Both list what is live or frozen, and an entity that is set aside is neither.

**Fix.** None has been tried. Readers keep entities by id, so listing both would make one hide the other. They need a list of their own in snapshots, watches and exports.

**Cost.** None.

**Tests.** Expected to fail: `an_export_lists_an_entity_that_is_set_aside`. No test shows it for a snapshot.
