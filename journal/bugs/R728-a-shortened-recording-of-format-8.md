# R728. A shortened recording of format 8 is called cut short, and not damaged

**State:** open

**Found by.** Reading, as [R704](R704-half-a-part-passes.md) was fixed.

**How it showed.** A copy of `entries.bin` that has lost synced bytes is read as if its recorder had crashed.

**Cause.** R704's check was made for parts alone.

**Tests.** `a_copy_that_ends_before_its_bookmark_is_damaged`, which is expected to fail.
