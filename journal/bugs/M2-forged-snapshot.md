# M2. Retired keys and a liar forged a snapshot of the present

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Two servers of a region had been replaced in turn. With their keys, one liar gave a client a snapshot of "now" that lacked a truck.

**Cause.** A client took the highest checkpoint on offer, and a forged header from before the closing can name any checkpoint.
And a verifier compared a header only with the newest closing, so seeing the present roster commit widened what the first could sign.

**Fix.** A checkpoint that a changed roster vouches for must be offered by f+1 present replicas. Every closing that is known bounds the rosters before it.

**Cost.** Such a checkpoint cannot be read from fewer than f+1 replicas.

**Tests.** `retired_keys_cannot_forge_a_snapshot_of_the_present`, `a_commit_by_the_newest_roster_does_not_reopen_what_an_amendment_has_closed`.

**Attacked.** By reading only. Offers that came before the client knew of the amendment still count, which is [M36](M36-reader-without-amendments.md).
