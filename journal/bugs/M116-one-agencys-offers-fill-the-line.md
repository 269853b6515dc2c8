# M116. An agency with many servers kept a server with no seat from hearing of one

**State:** fixed

**Found by.** A second reader, attacking the fix of [M95](M95-a-retired-server-is-seated-again.md).

**How it showed.** By attacking [M95](M95-a-retired-server-is-seated-again.md), in a test of the line of offers. Sixty servers of one agency said that they had a newer edition, and an honest server had to wait behind them all.
At two servers in each half second, that is 15 s for each amendment that it lacked. Clients wait in the same line.

**Cause.** f+1 were asked at a time, so that one would be honest. But they could all be one agency's. That hardly mattered until a server with no seat listened to every seated server.

**Fix.** No two parties of one agency are asked together (`protocol/src/amendment/exchange.rs`). Those that are passed over keep their places.

**Cost.** If the only other party that has the amendment is of the same agency as a silent one, it is asked half a second later.

**Tests.** `an_agency_with_many_servers_does_not_keep_an_honest_offer_waiting`, which fails without the fix.

**Attacked.** By reading. An offer that is passed over keeps its place, and the first in line is asked each time that the wait ends, so none is left out. At f = 0 nothing has changed.
Only contacts get into the line, so each has a known agency. The one older test that the change touched had a helper moved, and asserts what it did.
