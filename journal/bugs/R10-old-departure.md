# R10. An old departure kept commands and searches astray

**State:** fixed

**Found by.** A second reader, attacking the fix of [G4](G4-search-denies.md).

**How it showed.** A truck had left a near group's region, and crossed two regions of a group that was 190 ms away. Searches said that it had just left the first, and a command for it got no answer.

**Cause.** Since [G4](G4-search-denies.md) a region reports a departure for 30 to 60 s. A search ended 250 ms after its first sighting, so the far group was never heard.

**Fix.** A release ends a search only when all but f of the group that it names have answered (`Query::has_found`).

**Cost.** A search for an entity that was released to a silent group takes up to 2 s, not 250 ms.

**Tests.** `a_search_follows_an_old_departure_to_a_far_group`, `a_command_is_not_kept_astray_by_an_old_departure`.

**Attacked.** By reading only. A false release can make a search wait for a silent group, but never beyond its 2 s.
A new client's first search now waits for the far group in any case, so the first test searches twice.
