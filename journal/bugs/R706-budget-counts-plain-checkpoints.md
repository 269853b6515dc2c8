# R706. Servers dropped history at an eighth of their budget

**State:** fixed

**Found by.** A tester of the core.

**How it showed.** With 8,000 vehicles that carried JSON, old ticks were gone though no folder had held over 129 MiB of its 1 GiB.

**Cause.** The budget counted each checkpoint's size before compression.

**Fix.** The index has the length of each checkpoint's file, and the budget counts that.

**Cost.** One `stat` for each checkpoint at a start.

**Tests.** `a_checkpoint_counts_for_what_its_file_takes`.
