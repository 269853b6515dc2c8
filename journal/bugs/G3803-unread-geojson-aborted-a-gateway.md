# G3803. Unread GeoJSON answers aborted a gateway

**State:** fixed

**Found by.** A tester of the fixes, on real processes under 1 GiB of address space.

**How it showed.** About 67 callers asked for 100,000 features each, and kept their connections open without reading. The gateway aborted.

**Cause.** An answer's share goes when it is cut off. Two parts of 8,192 features, or about 8 MiB, stayed with the connection.

**Fix.** GeoJSON of entities is made in parts of 128 features, so a connection keeps a 64th of that. Other streams are [G3804](G3804-parts-outlive-their-share.md).

**Cost.** An answer goes to a thread 64 times as often. That was not timed.

**Test.** `text_that_is_cut_off_leaves_only_a_small_part_behind`.
