# A12. A stranger's flood of connections kept servers out

**State:** fixed

**How it showed.** With no key, one address opened 20,000 connections a second. After 30 s only three or four of six honest servers had a link.

**Cause.** A server accepts 750 connections a second from one queue, which the flood kept full. The filter that prevented this had been removed in favour of a firewall.

**Fix.** The filter is back (`transport/src/syn_filter.rs`). Until the queue has been emptied, the kernel ignores new connections from the addresses that filled it.

**Cost.** It works on Linux, for up to 128 addresses, and not for one that several agencies share. Beyond that a firewall is still needed.

**Tests.** `a_strangers_flood_of_connections_from_one_address_does_not_keep_honest_servers_out`, `only_the_address_that_filled_the_queue_is_ignored_and_only_until_it_is_empty`.

**Attacked.** The flood test was run repeatedly on a busy machine, and passed. Both tests fail on a Linux whose kernel refuses the filter, where the bug is then back and no log says so.
