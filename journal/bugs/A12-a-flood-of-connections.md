# A12. A stranger's flood of connections kept servers out

**State:** fixed

**How it showed.** With no key, one address opened 20,000 connections a second. After 30 s only three or four of six honest servers had a link.

**Cause.** A server accepts 750 connections a second from one queue, which the flood kept full. The filter that prevented this had been removed in favour of a firewall.

**Fix.** The filter is back (`transport/src/syn_filter.rs`). Until the queue has been emptied, the kernel ignores new connections from the addresses that filled it.
If they are more than the 128 that a filter can list, it ignores all but the members' addresses instead. A server whose kernel refuses the filter says so in its log.

**Cost.** In a flood from many addresses, a member at an address that the server does not know is heard only each time that the queue has been emptied. What no filter stops is [A23](A23-a-flood-that-cannot-be-filtered.md).

**Tests.** `a_strangers_flood_of_connections_from_one_address_does_not_keep_honest_servers_out`, `only_the_address_that_filled_the_queue_is_ignored_and_only_until_it_is_empty`,
`a_flood_from_more_addresses_than_can_be_listed_does_not_keep_a_peer_out`. Where the kernel refuses the filter they fail at once, and say that they need it.

**Attacked.** The flood test was run repeatedly on a busy machine, and passed. On a Linux whose kernel refused the filter, the bug was back and neither the log nor the tests said why. Both now do.
The members-only filter was read, not flooded again: it never lists a blocked address, passes the packets of open links, and goes when the queue is empty. A peer whose address is a host name is listed only once it has linked.
