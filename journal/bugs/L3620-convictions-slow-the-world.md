# L3620. Convicting an agency slows the whole world

**State:** open

**Found by.** A tester of faults and recovery at full size, on real processes.

**How it showed.** One agency of twelve equivocated for 5 s. The whole world's median handoff in the worst second was 58 ms with 48 servers, 146 to 227 with 96, and 1,548 with 144, where the machine was near its limit. With that agency dead it was 24, 36 to 45, and 107.

**Cause.** Each entry of the council is pushed whole, at once, down every link: 10 MB for one entry with 96 servers. A waiting proof makes the next entry urgent, so eight liars made up to seven entries in 2.3 s.
With 96 servers, patched builds cut the worst p99 from 1,167 ms to 141 when proofs were not urgent, and to 117 when entries were not spread, in one run each.

**Proposed fix.** Spread entries as [L3621](L3621-each-renewal-delays-the-world.md) proposes. Gather proofs for some seconds, since a liar's mates have them already.

**Tests.** None. It shows only as a delay, with about a hundred servers.
