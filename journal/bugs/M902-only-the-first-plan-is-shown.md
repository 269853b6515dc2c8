# M902. `baton clock` showed nothing after the first planned pause

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A resume that was planned after a planned pause was not shown. The command that planned a second pause printed only the first one's tick.

**Cause.** The view had room for one pause, and for a resume only if the clock stood still already.

**Fix.** It lists each later resume and pause, as `later_runs` in JSON. The other fields are unchanged. A gateway gives only the next pause.
A second reader found no wrong answer in that: `pauses_at_unix_ms` is the next pause, and names the one after it once the clock runs again. A list would be a new field.

**Cost.** None.

**Test.** `every_planned_pause_and_resume_is_shown`. Its commands gave only the first pause without the fix.
