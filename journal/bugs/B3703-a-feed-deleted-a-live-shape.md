# B3703. A feed deleted a live shape from phones every 30 s

**State:** fixed

**Found by.** A tester of the fixes.

**How it showed.** A shape was redrawn from one bridge's area into another's. The first went on deleting it, while the second sent it to the same phones.

**Cause.** The fix of B3162 took an outline that had left the feed for one that was erased.

**Fix.** A deletion is repeated only while the world has no such outline anywhere. One that leaves the area is deleted once, as in format 11.

**Other options.** A `uid` that named its feed would double a shape that is in two areas, and leave the old ones on phones at the upgrade.

**Left.** A phone that misses that one deletion keeps the old outline until another feed sends the new one, or the shape is erased.

**Cost.** A feed that has such outlines hashes each shape's name every 30 s.

**Tests.** `test_a_feed_repeats_no_deletion_of_a_shape_that_has_only_left_its_area` failed without the fix.
