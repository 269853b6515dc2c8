# L2300. Beside a liar, an honest leader sometimes hands over a calm region

**State:** open

**Found by.** [A sweep of the simulator](../seeds-of-format-11.md) at `2a3e9ae8`, in five of about 43,700 seeds.

**How it showed.** The judge says "handed calm region over" in seeds 30000000971000264 (a `Mislead` liar), 20000010971000840 (`Smuggle`), 10971008564 (`Silent`), 10971009112 (`Equivocate`) and 1020000010971027958 (`Censor`).

**Cause.** Not traced, and there may be several. Each fails with `--demanded-links` too, so it is not [R30](R30-links-below-the-least.md). No mate asks for a list, so it is not [S1030](S1030-one-long-list-moves-the-lead.md). The second, third and fourth have pauses.

**Tests.** `a_leader_does_not_hand_a_calm_region_over_beside_a_liar` is expected to fail.
