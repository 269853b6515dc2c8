# A1. One server took its peers' threads with frames of empty items

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Frames of 45 KB, full of empty batches, lists, ticks or events, took nearly all of each receiver's core, and ticks lagged by seconds.

**Cause.** Unpacking was charged by length. But each such item is hashed or encoded by itself, however short it is.

**Fix.** Items are counted too. The sender pays for length or number, whichever is dearer, and unpacking stops at three times the work of the allowed length, and forty empty ticks.
The honest frames with the most items, a full stream slice and a full block, stay within that.

`damaged_bytes_never_panic_or_outgrow_the_limit` said that the charge never exceeds the length, which was the bug. It now asserts exactly the new bound.

**Cost.** None for honest traffic.

**Tests.** `a_frame_of_empty_items_is_paid_for_by_their_number`, `the_honest_frames_with_the_most_items_are_read`.

**Attacked.** A second reader compared the changed assertion with the old one. Its bound on the charge is three times looser, which the fix needs, and is exactly what the code allows. Its bound on what is unpacked is unchanged.
