# R728. A shortened recording of format 8 is called cut short, and not damaged

**State:** fixed

**Found by.** Reading, as [R704](R704-half-a-part-passes.md) was fixed.

**How it showed.** A copy of `entries.bin` that has lost synced bytes is read as if its recorder had crashed.

**Cause.** R704's check was made for parts alone.

**Fix.** A file that lacks a synced entry is damaged. The ticks before the damage can still be shown. Only the empty last frame may be missing, since a recorder that went on took that away first.

**Tests.** `a_copy_that_ends_before_its_bookmark_is_damaged`, and `damage_to_a_passive_recording_never_passes_for_a_cut`, which now also cuts at each byte.
Two tests demanded the bug. One now makes its cuts after the last sync, and the other has lost its last line.
