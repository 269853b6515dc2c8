# M37. A leaver that led was not told that its newcomer was ready

**State:** fixed

**Found by.** The simulator. The review of `b7cb232` listed the failing seeds.

**How it showed.** In seeds 2000000108176 and 2000000108664 a change of seats took 16 s.

**Cause.** A newcomer told its mates, and the server whose seat it takes is none of them. They pass it on only once they think it late, which after an overload takes long.

**Fix.** The newcomer tells the leaver too.

**Cost.** One more copy of a small message.

**Tests.** `a_leaver_that_leads_hears_from_its_newcomer_that_it_is_ready`.

**Attacked.** The sweep of [R1](R1-batches-of-a-closed-roster.md) found no slow change of seats.
