# W2022. The witness gave a new disk 20 s to fetch the history of 33 regions

**State:** fixed

**Found by.** Seed 151002, one of the first two with faults in the world of 66 regions.

**How it showed.** It reported promise 30 broken, since a server with an empty disk said `ok` after 26 s.

**Cause.** Staged with no other fault, on a busy machine, such a server voted in all of its regions after 2.7 s, and said `ok` after 30 s. Between those it fetched about 18,000 blocks, 32 at a time, and the pauses alone take 11 s.
`operating.md` allows a minute or two for that. The bound of 20 s was made for worlds of six regions, as in [W40](W40-witness-hurried-a-history.md).

**Fix.** In the wide world, a wait does not count up to two minutes in which every server votes and one is `restoring`. Voting is still due within 20 s. Smaller worlds keep their bound.

**Cost.** In the wide world, another delay that overlaps with a server's restoring is not timed. The round `empty_disk_in_a_pause` keeps its own 20 s, so it can still report this.

**Tests.** The seed was not run again, and a new one with empty disks was. No second reader has checked this change yet.

**A second reading.** The allowance is the manual's own, and applies only while every server votes and one is fetching history. The small worlds, which are all that existed before, keep their 20 s.
