# G3205. A gateway that is cut off in a pause calls its density `live`

**State:** fixed

**Found by.** A tester of reads.

**How it showed.** The world resumed, and five fires were acknowledged. At tick 756 the density had none, and called every region `live` at tick 51.

**Cause.** A density from the mirror asked no server what is now. Shared counts had no bound on their age while they could not be renewed.

**Fix.** It makes a roll call, and leaves out whatever is unheard. A gateway that hears of no region stops giving shared counts once they, or its silence, are a minute old.

**Cost.** A round trip for each live density. After a minute with every server off, a paused world's density has all regions `loading`.

**Tests.** `test_a_gateway_that_hears_no_server_in_a_pause_has_no_live_density_and_soon_none`.
