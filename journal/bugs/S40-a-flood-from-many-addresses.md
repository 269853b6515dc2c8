# S40. A flood from many addresses kept out members whose addresses were not known

**State:** fixed

**Found by.** A second reader, attacking the fix of [A12](A12-a-flood-of-connections.md).

**How it showed.** A stranger filled a server's accept queue from a thousand addresses. A peer that the world file knows by a host name, and that had not linked since the server's start, was then not heard.
The same went for a peer behind a router, and for any client. They got in only by luck, in the moment after the queue had been emptied.

**Cause.** With more than 128 addresses to ignore, the filter of [A12](A12-a-flood-of-connections.md) heard only those that it knew to be members'. That was written down as a limit, but links that come back must be up within seconds.

**Fix.** The filter goes by knocks, and no longer by addresses: see [A23](A23-a-flood-that-cannot-be-filtered.md).

**Cost.** That of A23.

**Tests.** `a_flood_from_more_addresses_than_can_be_listed_does_not_keep_a_peer_out`, which no longer tells the filter the peer's address. The old filter fails it.

**Attacked.** With A23: see there.
