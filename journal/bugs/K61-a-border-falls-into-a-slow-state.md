# K61. One border at 120,000 a second can fall into a slow state

**State:** fixed in part

**Found by.** `scenarios/one-border.toml`.

**How it showed.** In [one run](../stampedes.md) the source was 123 to 363 ms late, the window shrank to 49,000 to 94,000 a second, and the p99 was 4.6 s. That scenario needs a quiet machine, and was not run again.

**Cause.** The source is late for lack of speed. The window then takes that for a full link, which is the rule of [L900](L900-a-late-border-stays-nearly-shut.md). That holding the crowd keeps the source late is inferred.

**Fix.** From format 11 a border has [credit](../border-credit.md), so a source that is 363 ms late no longer throttles itself.

**What is left.** With its crowd cut to 5 s, the scenario still has a p99 of over 2 s on a busy machine. The destination's thread [has no time left](../sketches.md#what-stands-in-the-way). Free holding [would save the source about 7%](../onsets.md#bystanders).

**Tests.** `a_lasting_delay_shrinks_nothing_until_it_is_twice_the_credit_and_never_shuts_the_border`. The bound on speed is the scenario's.
