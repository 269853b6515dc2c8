# C620. An agency at its quota cannot erase a shape

**State:** open

**Found by.** A reader, on real processes.

**How it showed.** With `--entities-max 20`, an agency had a shape of 4,000 points and three people in the home region. `baton send erase` was rejected for want of quota, though it would have freed 17 entities.

**Cause.** An erasure is a revision, and so spawns a part and a commit before anything is retired. Retiring the parts directly would need no room, but several shapes would then not go in one tick, and an older version that had not been swept would come back.

**Tests.** `an_agency_that_has_filled_its_quota_can_erase_a_shape`, which is expected to fail.
