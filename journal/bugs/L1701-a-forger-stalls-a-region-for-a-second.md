# L1701. A forging leader stalled a region for a second

**State:** open

**Found by.** A tester, in [one run](../terms.md) of `field-rogue` on a busy machine, with bets.

**How it showed.** The lie `forge` stalled a region for 1,067 ms, where the scenario's bound is 300. The other ten lies stayed under 270.

**Cause.** It was not traced.

**Tests.** None yet.
