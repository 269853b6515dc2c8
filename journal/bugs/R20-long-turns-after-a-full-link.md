# R20. After a full link, a silent replica got a long turn

**State:** fixed

**Found by.** A test of the fix of [R12](R12-copies-in-overload.md).

**How it showed.** In a test of the fix for [R12](R12-copies-in-overload.md). For 15 s every replica said that it was ahead, and no block got through. The next in turn was silent, and was left only after 8 s.

**Cause.** Once more than f replicas have been too slow within 30 s, an honest one was, so the fault is taken to be the link's, and turns are long. Nothing told the client that its link had become free.

**Fix.** In a long turn, after each 1.2 s in which the stream has not gained, the next replica is asked for one block (`Inquiry::trial`). On a full link that comes after the source's, and the trial ends.
Otherwise that replica is asked for the rest. Turns no longer double: they are short or long.
Short turns for all were tried first, and left four streams on one link up to 20 s behind.

**Cost.** One copy of a block every 1.2 s while a stream loses ground, or every 6 s if blocks are long and slow.
A liar can still keep its turn for 8 s by sending each block within a round trip of the last, and for 30 s by gaining slowly.

**Tests.** `a_reader_soon_leaves_a_silent_replica_though_all_have_lately_been_too_slow`.

**Attacked.** By reading only: a liar that is late with its first block, or whose turn begins on a queue, gains no more than the long turn that is named above.
