# K61. One border at 120,000 a second can fall into a slow state

**State:** open

**Found by.** `scenarios/one-border.toml`.

**How it showed.** In [one run](../stampedes.md) the source was 123 to 363 ms late, the window shrank to 49,000 to 94,000 a second, and the p99 was 4.6 s. That scenario needs a quiet machine, and was not run again.

**Cause.** The source is late for lack of speed. The window then takes that for a full link, which is the rule of [L900](L900-a-late-border-stays-nearly-shut.md). That holding the crowd keeps the source late is inferred.

**Tests.** L900's is expected to fail. The bound on speed is the scenario's.
