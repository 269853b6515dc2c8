# L530. A liar could take the lead straight back from its heir

**State:** fixed

**Found by.** A second reader of [accounts](../accounts.md), by reading.

**How it showed.** A liar names the seat after which it is next, and keeps that block from it. The heir's round fails, and the liar leads again with a fresh budget, for ever.
In made-up time it led for 1,158 ticks of 1,200, and its region was behind in 1,141, by up to 2.2 s.

**Cause.** Only naming was restricted, and the bound is for one term.

**Fix.** In an heir's first 10 s, the last f seats that handed over are passed over in the first lap.
At first the 10 s counted from each seat's own handover. Two liars of seven waited that out in turns, and led for 1,190 ticks of 1,200.

**Cost.** Up to f more quick rounds, if an heir fails and honest predecessors are next. Each of f liars can still have one term. The heir's total is still charged for the failed round.

**Tests.** `a_leader_does_not_get_the_lead_back_by_making_its_heir_fail`, and `lab/drill/tests/leaders/returning.rs`.

**Attacked.** Two liars in neighbouring places of the succession could still take turns. The rule of [L561](L561-two-liars-take-turns-to-lead.md) has replaced this one.
