# G162. A forgery's retirement hid a crossing entity from readers of other regions

**State:** fixed in part

**Found by.** A second reader of the fix of [G130](G130-a-retired-entity-comes-back.md). A test then showed it.

**How it showed.** A sound region had released a truck to a region that was stale, or outside the picture. More than f colluders elsewhere forged its id and retired it.
If anybody polled the colluders' region, the truck was missing for all who shared that picture, even for a reader of the sound region alone.

**Cause.** A release is not shown once its entity has left another region. An exit from any region in the picture counted, whichever the reader had asked for (`gateway/src/live/exits.rs`).

**Fix.** Exits are noted by region, and only those from the reader's own regions count. So the reader is shown what a watch of those regions would show.

**What is left.** A reader who asks for the colluders' region too still loses the truck. G130 says why, and it is part of known issue [A21](A21-an-id-that-two-entities-have.md).

**Cost.** A note for each region that an entity leaves, where there was one for the entity, within the same bound. An entity that was honestly retired outside the reader's regions is shown as crossing for as long as a watch of them would show it.

**Tests.** `a_forgerys_retirement_hides_nothing_from_a_reader_of_other_regions`. A planted bug in `lab/planted/pictures.toml`.
Expected to fail: `a_forgerys_retirement_hides_no_open_release_from_a_reader_of_the_colluders_region`.

**Attacked.** On real processes, with no forgery: a truck went through a region from which the gateway was cut off, and was retired in a third. For four sets of regions, GeoJSON, the density and a watch agreed.
Only a reader of the first two still had it as crossing, with the second named as stale, and only until the cut was healed.
