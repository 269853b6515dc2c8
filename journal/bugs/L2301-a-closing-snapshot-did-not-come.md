# L2301. Beside a silent server, a snapshot of the whole world did not come

**State:** open

**Found by.** [A sweep of the simulator](../seeds-of-format-11.md) at `2a3e9ae8`, in seed 2750971013937.

**How it showed.** A snapshot of "now" was asked for at the healing, and had not come 15 s later. One server of four was silent. The regions committed throughout, and the links were idle.

**Cause.** Not found. There are two leads, from reading the code, and neither was confirmed.

- The snapshot may have failed as `Trimmed`, since this world keeps only 35 ticks. `Judge::excuses_roamer` excuses that error, but the simulator's client then neither asks again nor forgets its closing snapshot. The fault would be the simulator's.
- A fetch calls a checkpoint trimmed only when a quorum says so (`client/src/fetch.rs`). Beside a silent server that takes every honest one, so the client may wait until its deadline of 20 s. The fault would be the product's.

Logging each `News::Failed` in the simulator's client would tell them apart.

**Tests.** `a_closing_snapshot_comes_beside_a_silent_server` was expected to fail. Format 12 gave its seed other luck, and none of its 50 takes shows this now, so it must pass. That is no fix, and a seed that shows it has yet to be found.
