# G1040. A row that still waited at the resume undid a later one

**State:** fixed

**Found by.** A tester of the fix of G902, on real processes.

**How it showed.** With `--outage 5`, a row with no tick came early in an outage, and the world was resumed within the gateway's `--timeout`. A later row through a second gateway was `applied`, and the old one then undid it, in 4 runs of 6. Through the same gateway, the later row was `superseded`. Format 9 has it too.

**Cause.** The fix of G902 took a held row back only when it timed out. One that was still open kept its tick when the clock was set back, and was signed once the new run had certified that tick.

**Fix.** When the client learns of a new schedule, it looks for the ticks that were due by the old one, and were not yet due at that time by the new. Rows with such ticks end as `unknown`, unless their callers dated them ahead, and their unsigned bulletins are taken back. That covers a pause that the client missed too.
A gateway dates a table before it waits for memory. So a row also ends as `unknown` if it reaches the client with a tick that was due at its call and no longer is. That case came from reading the code.

**Cost.** Such rows used to apply after the resume, and their callers must now send them again.

**Not shown.** A table might wait for a gateway's memory until the new run has passed its tick. It would then count as from that tick. Nobody has tried to bring that about.

**Tests.** `a_row_that_still_waits_at_the_resume_does_not_undo_a_later_one` and `a_row_that_is_dated_before_the_resume_and_handed_on_after_it_undoes_no_later_one`. Each was seen to fail without its fix. The tester's case passed 5 runs of 5, and failed 3 of 6 just before.
