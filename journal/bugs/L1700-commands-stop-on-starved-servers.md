# L1700. Commands nearly stop while every server is starved

**State:** open

**Found by.** A tester, on real processes. [The runs](../terms.md) had `starved`'s world with every server held to 0.11 cores from the third second, and a region was moved.

**How it showed.** In both runs ticks were only 1 to 3 s behind, and handoffs flowed, but over 128,000 commands had no answer at the end. None was lost. At 0.07 cores all were answered.

**Cause.** It was not traced. The build was from before [G1541](G1541-lost-reports-held-up-commands.md)'s fix, so a flood of searches is suspected.

**Tried again.** It has not come back. With every server at 0.11 cores for 35 s and a move, all 760,000 commands were answered, both before and after the fix of [L1942](L1942-a-late-client-sent-lists-that-had-expired.md).
Their p99 was 1.1 s with ticks 0.9 s late, and 2.2 s with ticks 1.5 s late, on a shared machine. The cause may have been that bug, or G1541.
Two whole runs of `starved.toml` at format 12, with no move, also answered all their 1.5 million commands.

**Tests.** None yet.
