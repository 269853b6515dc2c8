# L1703. A seed hands a calm region over

**State:** open

**Found by.** Seed 20000010000881116, one of 460, at `32770cc6`. It failed with previews off too.

**How it showed.** The judge says "honest server 2 handed calm region 0 over". Nothing was lost.

**Cause.** It was not traced. Seeds of format 10 [failed with the same words](../five-seeds.md).

**Tests.** None yet.
