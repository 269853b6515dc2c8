# G1102. A keyed spawn or an older report hung while its entity waited at a closed border

**State:** fixed

**Found by.** A tester of the core, on real processes.

**How it showed.** At speed 10, with a gateway 150 ms from the servers, a spawn with the key of a vehicle at a closed border got no answer in 100 s, though the timeout was 10 s. Nor did a report that was older than the vehicle's last.
The region certified `Live` or `Superseded` three times a second. Format 9 ended such calls as `unknown`.

**Cause.** A track stops waiting for a reply when a block shows its entity elsewhere, and then took only "applied" from it. With a round trip of over 20 ticks, a release or a return always came first.
A reply that was dropped also counted as none, so the row seemed only to wait its turn, and its timeout began anew for five minutes.

**Fix.** `Track::on_unawaited` takes `Live` and `Superseded` too, by the same rules as when they are awaited: each answers only the rows that had come when its bulletin left. It does not move the track, since the blocks know better where the entity is.
Any other such reply counts as not getting on. [G1002](G1002-reports-miss-a-refused-vehicle.md) gets the rows there in time.

**Cost.** None.

**Test.** `a_reply_answers_its_row_though_the_entity_has_left_since`, for a vehicle that is refused and for one that crosses to and fro. It was seen to fail without the fix.
