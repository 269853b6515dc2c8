# B701. What a bridge heard in a halt or an outage was lost or late

**State:** fixed

**Found by.** A tester of the bridges.

**How it showed.** Of nine fires that were marked in a halt of over 6,000 ticks, five never got an entity. After an outage, a move, a fire and a deletion showed 43 s after the resume.

**Cause.** A row that failed was repeated with its first tick. That tick expired, or lay in the future once the clock had gone back. Every rejection was taken as final.

**Fix.** A track keeps no row, only what its source last said. Each row is dated as it leaves, and a sighting is carried on for 15 s at most. Every failure is tried again, a rejection after 5 s. After the clock has gone back, a key is repeated each second until the clock has passed its latest row, which might otherwise still win.

**Not chosen.** A new date alone. After a halt of five minutes, a truck at 20 m/s would land 6 km on.

**Cost.** A row that is always rejected, as at a full quota, is sent every 5 s for as long as its thing lasts.

**Tests.** `a_sighting_that_has_failed_is_dated_anew_and_goes_no_further_than_its_entity_would`, `when_the_clock_goes_back_a_thing_is_said_at_once_and_until_no_older_row_can_win`.
