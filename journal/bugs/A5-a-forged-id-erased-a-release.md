# A5. One forged id erased a vehicle or its riders

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A bus was crossing between two sound regions, and was refused. Meanwhile colluders sent its source a person with the id of the bus or a rider. The source forgot the whole release.

**Cause.** A refused release was dropped if any of its ids was live.

**Fix.** The source cannot tell which copy is forged: the colluders may as well be the ones who refuse. So it forgets neither. The rest of the release comes back, and the entity whose id is taken
is set aside in the region's state. It is `Restored` once the other has left or been retired. The audit and the client's mirror follow.

To refuse every arrival whose id is in an open release would be simpler, but would stop honest entities that come round while a border is cut.

**Cost.** A new event, and a new field in checkpoints. An entity that is set aside cannot be commanded. Retiring the forgery brings it back within a second.

**Tests.** `a_forged_id_does_not_erase_the_rest_of_a_release_that_a_sound_region_refuses`, `an_entity_whose_id_was_forged_is_back_once_the_forgery_has_left`,
`an_entity_whose_id_was_forged_is_back_once_the_forgery_is_retired`, `a_region_that_sets_an_entity_aside_and_restores_it_is_not_blamed`.

**Attacked.** Undoing, checkpoints, the mirror and the gateway's watches keep such an entity, and the quotas bound their number. Branches, custody and a replayed command did not: [A14](A14-a-branch-dropped-what-was-set-aside.md), [A15](A15-one-command-retired-two-entities.md).
Nor did snapshots and exports: [A19](A19-set-aside-is-not-listed.md).
