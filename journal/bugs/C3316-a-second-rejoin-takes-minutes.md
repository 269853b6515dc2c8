# C3316. Beside a liar, a server's second rejoin in one pause takes minutes

**State:** open

**Found by.** The author of the pace of blocks without ticks, as its cost. A second reader refuted that it is a limit.

**How it showed.** In one run a server rejoined in 1 s, and then in 104 and 115 s. In three others each took 1 to 2 s, which was not traced.

**Cause.** Only a server's first request in each region earns blocks of its own. Later ones share the chain's bucket, which a liar keeps empty.

**Proposed fix.** Give each server's requests in each region a small bucket that refills slowly. A liar's blocks stay bounded.

**Tests.** None yet.
