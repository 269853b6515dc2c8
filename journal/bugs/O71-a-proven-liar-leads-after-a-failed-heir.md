# O71. A proven liar leads when an heir fails, though a clean seat could

**State:** fixed

**Found by.** A reader of the outsider's record of seed 18701, on `b42098a4`. The outsider passed that run, since it excuses a liar's lead after a whole lap has failed.

**How it showed.** Servers 6 to 9 had a region, and 6 and 8 had been convicted, one after the other. Server 7 handed over to 9, whose agency was attacking with `grind` and then `hoard`.
Six times a height was then decided in round 5 and named server 8, which led for up to 2.5 s. Nine heights in a row were decided in round 4. Nothing was lost, and all work was finished in time.

**Cause.** This is inferred from the code and the rounds. When an heir's round fails, `Watch::passes_over` skips the convicts, and since [L530](L530-a-liar-took-the-lead-back-from-its-heir.md) also the seat that has just handed over.
It does so while some seat may lead, and counts that very seat as one. So the whole first lap is skipped, and the second, in which nobody is passed over, reaches a convict first.
In a group of four it takes two convictions.

**Fix.** [L561](L561-two-liars-take-turns-to-lead.md)'s rule: a seat is passed over only for one of better standing.

**Test.** `the_last_clean_seat_gets_the_lead_back_if_its_heir_fails`.
