# G902. A row from an outage undid one from after the resume

**State:** fixed in part

**Found by.** A tester of the clients, on real processes.

**How it showed.** Reports and removals with no tick ended as `unknown` in an outage. After the resume, new reports were `applied`, and then the old rows undid them.

**Cause.** Such a row gets the tick that is due, and an outage sets the clock back. So the older row had the later tick.

**Fix.** When a row that the gateway dated turns out to be ahead of the clock, its bulletin gets no new copy. If one has left, the key's next rows without a tick are dated after it.

**Cost.** For up to three seconds after such a resume, that key's `report_tick` is ahead of the clock. Its place is right, since it is moved on at its velocity.

**Tests.** `an_undated_row_from_an_outage_does_not_undo_one_from_after_the_resume` fails without the fix.

**Left.** A tester found that the row which outbids the old one is dated ahead of the clock. For up to a second it then supersedes later rows from other gateways, and dated ones from its own. That has no test.
