# B3647. A gateway that was frozen says "0 / 4 servers up"

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** After a freeze of 25 s the map said so, and its log kept "4 servers came back". None had stopped. It was seen once.

**Cause.** Not traced. It is probably [G3007](G3007-a-starved-gateway-blamed-sound-servers.md), but was not tried again after that fix.

**Proposed fix.** Repeat it. If it remains, count a server as unknown while the gateway itself is late.

**Tests.** None. It was seen once.
