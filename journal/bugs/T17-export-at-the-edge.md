# T17. A GeoJSON export with an entity at the world's edge could not be loaded again

**State:** fixed

**Found by.** A second reader, attacking the fix of [T6](T6-export-origin.md).

**How it showed.** An entity on the last millimetre of the world was exported, and loaded into a world of the same size and origin.
The whole file was refused, since that place was "outside the world". Other entities came back a millimetre from where they had been.

**Cause.** The export had eight decimal places of a degree. The last of them is 1.1 mm, so rounding could lead to the next millimetre.

**Fix.** It has nine. Parquet was always exact.

**Cost.** Two more bytes in each row.

**Tests.** `test_an_export_loads_to_the_millimetre_even_at_the_worlds_edge`.
