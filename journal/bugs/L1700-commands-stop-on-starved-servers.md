# L1700. Commands nearly stop while every server is starved

**State:** open

**Found by.** A tester, on real processes. [The runs](../terms.md) had `starved`'s world with every server held to 0.11 cores from the third second, and a region was moved.

**How it showed.** In both runs ticks were only 1 to 3 s behind, and handoffs flowed, but over 128,000 commands had no answer at the end. None was lost. At 0.07 cores all were answered.

**Cause.** It was not traced. The build was from before [G1541](G1541-lost-reports-held-up-commands.md)'s fix, so a flood of searches is suspected.

**Tests.** None yet.
