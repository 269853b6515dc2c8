# L4503. With the control plane out of reach, a proof of a lie takes 10 s for each hop

**State:** open

**Found by.** A tester of the spreading of entries, which caused it.

**How it showed.** In a line of four groups with no seat in reach, the proof reached the next two after 10.2 and 20.3 s. At `91fc6f47` it took 0.1 s. The liar's own mates had it at once.

**Cause.** Each server that gets a proof waits its own `CONVICTION_AWAITED` before it tells all its contacts (`review_cases`).

**Fix.** Not tried. A server could pass a proof on at once if its own entry is overdue. That must not bring the flood of L3620 back.

**Tests.** None yet.
