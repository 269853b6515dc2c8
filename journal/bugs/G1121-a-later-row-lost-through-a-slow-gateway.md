# G1121. A later row lost to an earlier one, through a distant gateway with a slow clock

**State:** fixed

**Found by.** A tester of the clients, on real processes. Format 9 has it too.

**How it showed.** A gateway was 200 ms from the servers, and its clock was 0.3 s slow. A caller reported through a near gateway, had its answer, and then reported or removed the same key through the distant one. All 20 later rows were `superseded`, with no error.

**Cause.** A gateway dated a row with no tick by its own clock, held within the servers' bounds. Those are a round trip wide, so the date could be before that of a row which had been confirmed already.

**Fix.** It dates the row by the latest time that the servers' clocks can have shown at the call. It hands the row on once its own time has got there, so the rules for outages and pauses see nothing new.

**Not chosen.** To do so only if the clock is outside the bounds. One that is slow by less cannot be told from a right one, and loses rows all the same.
To send a superseded row again with a later date. A gateway's own later row must still win, and the answer does not say whose row won.

**Cost.** A distant gateway with a right clock now dates such rows late by the way to the servers, so a car at 30 m/s is shown 0.5 m behind at a round trip of 30 ms. The call takes that much longer too. A row that names its tick is unaffected.

**Test.** `a_distant_client_knows_the_most_by_which_its_time_can_be_behind`, which was seen to fail without the allowance. It does not cover the gateway's use of it. The tester's script does, and lost none of 20 rows in two runs.
