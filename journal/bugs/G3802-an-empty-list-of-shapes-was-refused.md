# G3802. An empty list of shapes was refused beside watches

**State:** fixed

**Found by.** A tester of the fixes, on real processes under 1 GiB of address space.

**How it showed.** While watches held the budget, `shapes.geojson` of a world with no shapes was `exhausted`.

**Cause.** Every list claimed 4 MiB for the parts that may wait for its reader, and a share is small only up to 1 MiB.

**Fix.** A list claims in proportion to what it sends, up to those 4 MiB.

**Test.** `a_short_list_is_not_refused_while_others_hold_the_budget`.
