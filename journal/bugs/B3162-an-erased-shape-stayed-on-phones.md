# B3162. An erased shape stayed on phones for good

**State:** open in part

**Found by.** A tester of the connectors.

**How it showed.** A closure was erased while the bridge's link was down for 5 s. The phone was never sent a deletion, and ATAK lets only markers go stale.

**Cause.** Each link began with no record of what had been sent, and a deletion was sent once.

**Fix.** A feed remembers the last 2,000 outlines that it has sent and that are gone. It sends their deletions to each new link or client, and again every 30 s, for a phone that was out of reach. It does not do so while a region is stale, since a shape may then only be missing.

**Other options.** A marker with a polyline would expire by itself, and need no memory. No phone was at hand to show that TAK's clients draw it.

**Left.** A shape that is erased while the bridge or gateway is not running stays on phones, since they keep this in memory only. Each stream over HTTP is a feed of its own.

**Cost.** About 500 bytes in 30 s for each erased outline, so 33 kB a second at most for each reader.

**Tests.** `test_a_shape_that_is_erased_while_there_is_no_link_leaves_the_phones` failed without the fix. Its case with a restart is expected to fail.
