# B807. TAK's markers expired in a pause with the servers off, and their speed ignored the clock's

**State:** fixed

**Found by.** A tester of the bridges, as two leads.

**How it showed.** A silent region's events kept their tick's time, even in a pause. At twice real time an event gave half the speed at which its marker moved.

**Cause.** TAK goes by wall time, and the feed did so only in part.

**Fix.** An entity that is known at the pause's own tick is dated now. Its remarks still say that its region is silent. The speed is multiplied by the clock's, as in DIS.

**Cost.** A gateway that is cut off in a pause, and misses the resume, keeps its markers alive, with that remark.

**Tests.** `test_events_go_by_wall_time_under_a_fast_clock_and_in_a_pause_with_the_servers_off`.
