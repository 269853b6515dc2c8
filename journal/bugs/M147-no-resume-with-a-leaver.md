# M147. A resume was refused though a quorum of the sitting roster had stopped

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** Server 0 was to be replaced by one that had not started. After an outage, servers 0, 2 and 3 came back. `baton clock resume` said that some group had no quorum that had stopped.

**Cause.** The client ignored what a retired server said of its clock, and looked for a quorum only in the newest roster. It also gave up asking how far a region had got as soon as more than f of that roster were down, before it had dialled the leaver.

**Fix.** A region is out of reach only if both its open rosters are. The quorum that has stopped may be of the former roster, if each of its servers says that it has not signed the adopting block, and at most f of the newest roster say that they have.
A leaver's word on its clock is kept apart, and counts for nothing else. Once the group is whole, every honest member says that it has adopted, so retired keys and liars are one short.

**Cost.** While a newcomer and f mates are down, a read of "now" may wait up to two seconds for a leaver before it names the region as stale.
A leaver still tells no client the time. So if it is needed for a quorum, a command in a pause is refused as `unavailable`, and not as `paused`. Either way it is not sent.

**Tests.** `a_leaver_that_still_votes_completes_the_quorum_that_proves_an_outage`, `a_leavers_key_proves_no_outage_once_its_roster_is_over`.

**Attacked.** The first case resumes. With honest servers, 32 resumes were tried with three servers back, after lagging servers, nine splits around an adoption, and two amendments in a row. Eleven went on, none from before the last acknowledged write, and the rest were refused.
One liar on an old disk got no resume signed, nor did a liar with the leaver's key once the group was whole. That evidence is thin: the liar had a vote in only four runs. f = 2 was not tried.
The fix has a further cost. **Before the group is whole, the leaver's key and one liar can now have acknowledged writes given up,** in 2 runs of 2, where the resume used to be refused. That is two faults in an open roster, which [the promises](../../docs/promises.md) exclude.
By reading, a leaver's old word that it has not adopted is still counted later. The region's ceiling must be fresh all the same, and that is what protects acknowledged writes.
