# G3204. TAK gets an old perimeter and an erased zone as fresh

**State:** fixed

**Found by.** A tester of reads.

**How it showed.** The gateway could not hear the region that keeps the shapes. Fifty seconds after they had changed, `/v1/cot` of a sound box gave the old ones, dated now, with no `stale`.

**Cause.** The feed took whatever shapes the mirror had, with no roll call, and threw away which homes were behind or had not loaded.

**Fix.** Each round makes a roll call of the homes, and the document names those that are stale. Their outlines are sent again at once, grey and with `STALE` in their remarks. They are not left to expire, since a halted home's shapes cannot change, and a crew is better off with an old perimeter than with none.

**Cost.** One more roll call a round. A home that has just frozen holds a round up for 2 s.

**Tests.** `test_cursor_on_target_marks_the_outlines_of_a_region_that_it_cannot_hear`.
