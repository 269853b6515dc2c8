# G749. A tolerance missed what was done in the block of an entity's birth

**State:** fixed

**Found by.** A tester of the fixes to reports.

**How it showed.** Another gateway moved or removed a truck in the block that created it. The next report was `left_out`.

**Cause.** The fix of [G736](G736-a-tolerance-dropped-a-report.md) looked at a block before its answers were taken, when the track had no id.

**Fix.** A block with a birth is looked at again afterwards.

**Cost.** A second pass over such blocks, while a tolerance is in use.

**Tests.** `a_report_is_sent_if_another_client_has_moved_its_entity_in_the_block_of_its_birth`.
