# L1632. A crowd has become slower on a very small link

**State:** open

**Found by.** A tester, on real processes with links of 4 and 8 Mbit/s.

**How it showed.** The p99 of a crowd of 80,000 went from 15 s to 38, and from 6 s to 10, between builds before and after [bets](../bets.md). [The runs](../link-or-lateness.md#on-real-servers) are few.

**Cause.** It was not traced. The builds differ in more than bets. The later ones sent 30 to 45% more bytes between servers, so notices and early copies of batches are suspected.

**Tried again.** On links of 4 Mbit/s, [such a crowd](../onsets.md#on-a-full-link) took 10 to 13 s in ten runs, and 19 to 22 in four. Sending more of its batches ahead of their certificates made it 21 to 28, since they then crossed the link twice.

**Tests.** None yet.
