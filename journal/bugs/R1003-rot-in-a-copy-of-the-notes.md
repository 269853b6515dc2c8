# R1003. The audit passed a part whose copy of the notes had rotted

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** With a bit flipped near the start of any crew's part but the last, `baton audit` exited with 0. Read without the later ones, that part was refused.

**Cause.** Since [R900](R900-parts-without-their-notes.md) each part has such copies, and a reader needs only those of the furthest.

**Fix.** The audit reads them all.

**Tests.** `the_audit_finds_damage_to_any_parts_copy_of_a_schedule`. It was seen to fail without the fix.
