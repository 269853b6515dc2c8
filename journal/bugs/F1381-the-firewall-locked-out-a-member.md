# F1381. The firewall locked out a member when DNS failed, or for a card's spelling

**State:** fixed

**Found by.** Trials of `baton firewall` among hosts in network namespaces.

**How it showed.** A server that was on no card, as the manual allows, lost its place in the rules while its host name was not found.
And a card's `::ffff:10.8.0.0/112` went into the IPv6 set, which no IPv4 caller matches. The command exited with 0 both times.

**Fix.** The rules keep each server's addresses in a comment, which the next run uses if the name is not found. To open the port instead would let anyone who can stop DNS lift the firewall. A network of mapped addresses is read as IPv4.
A server whose name has never been found is admitted only by its agency's card.

**Tests.** `test_a_server_whose_name_is_not_found_keeps_its_last_address` and `test_an_ipv4_network_may_be_written_as_ipv6`.
