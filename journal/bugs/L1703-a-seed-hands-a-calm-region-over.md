# L1703. A seed hands a calm region over

**State:** not a bug of its own. It is [R30](R30-links-below-the-least.md)

**Found by.** Seed 20000010000881116, one of 460, at `32770cc6`. It failed with previews off too.

**How it showed.** The judge says "honest server 2 handed calm region 0 over". Nothing was lost.

**Cause.** A liar plays `wedge`, on links down to under half of what the world needs. Three mates ask the leader for inputs, which take 190 ms to come, and they complain. The seed passes with `--demanded-links`.

**Tests.** Those of R30.
