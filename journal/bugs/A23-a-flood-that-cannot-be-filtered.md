# A23. A flood of connections that cannot be filtered keeps servers out

**State:** open

**How it showed.** It is what is left of [A12](A12-a-flood-of-connections.md). A stranger floods a server from an address that members share, or the server's kernel refuses socket filters.
The accept queue then stays full, and new links come up only by luck. Links that are up are not affected.

**Cause.** The kernel decides on the first packet, and from one address a member's looks like a stranger's. The knock that tells them apart comes only after the connection has been accepted.

**Fix.** None. To ignore the shared address was tried, and kept its honest server out for over 20 s ([`transport-rate-limits.md`](../transport-rate-limits.md)).
To accept as fast as the flood comes would let a stranger take most of the server's one thread.

**Cost.** None.

**Tests.** Expected to fail: `a_flood_from_an_address_that_members_share_does_not_keep_them_out`.
