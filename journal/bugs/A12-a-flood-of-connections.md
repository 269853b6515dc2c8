# A12. A stranger's flood of connections kept servers out

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** With no key, one address opened 20,000 connections a second. After 30 s only three or four of six honest servers had a link.

**Cause.** A server accepts 750 connections a second from one queue, which the flood kept full. The filter that prevented this had been removed in favour of a firewall.

**Fix.** The filter is back (`transport/src/knock_filter.rs`). Until the queue has been emptied, the kernel ignores those who filled it. At first it knew them by their addresses, and now by
their knocks: see [A23](A23-a-flood-that-cannot-be-filtered.md). A server whose kernel refuses the filter says so in its log.

**Cost.** See A23.

**Tests.** `a_strangers_flood_of_connections_from_one_address_does_not_keep_honest_servers_out`, and those of A23. Where the kernel refuses the filter they fail at once, and say that they need it.

**Attacked.** The flood test was run repeatedly on a busy machine, and passed. On a Linux whose kernel refused the filter, the bug was back and neither the log nor the tests said why. Both now do.
A flood from many addresses then kept out a server that the world file knows by name: [S40](S40-a-flood-from-many-addresses.md).
