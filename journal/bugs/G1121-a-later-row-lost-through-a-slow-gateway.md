# G1121. A later row loses to an earlier one, through a distant gateway with a slow clock

**State:** fixed

**Found by.** A tester of the clients, on real processes. Format 9 has it too.

**How it showed.** A gateway was 200 ms from the servers, and its clock was 0.3 s slow. A caller reported through a near gateway, had its answer, and then reported or removed the same key through the distant one. All 20 later rows were `superseded`, with no error.

**Cause.** A gateway dates a row with no tick by its own clock, held within the servers' bounds. Those are a round trip wide, so the date can be before that of a row which had been confirmed already.

**Tried, and withdrawn.** The gateway dated a row by the latest time that the servers' clocks could have shown. That cured the case, but a tester of the fix showed two worse ones, both with right clocks.
When a queue on its link cleared, a gateway's dates went back by up to 2 s, so an earlier call undid a later, confirmed one, 3 times of 3.
And a distant gateway's rows were dated late, so a row that was sent 100 ms later through a near one lost 9 times of 10. Dates that never go back would cure only the first.

**Why no date will do.** A clock that is slow by less than the way to the servers cannot be told from a right one on a link that is slower one way. So any rule dates some such gateway's rows early, or some sound one's late.

**Not tried.** To send a superseded row again with a later date. A gateway's own later row must still win, and the answer does not say whose row won.

**Fix.** Spanner's rule: a row is dated by the latest time that it can be, dates never go back, and the row is sent once its tick is certified.
So it beats every row that was answered before it was sent. The withdrawn fix's second case is two calls that overlap, of which either may win: the distant row is not answered until its tick has passed.

**Tests.** `a_distant_client_with_a_slow_clock_dates_no_row_a_tick_behind`, and `reports/dates.rs`.
