# R903. Custody named an expelled agency as commander

**State:** fixed

**Found by.** Reading. It is what [R800](R800-an-export-named-the-wrong-commander.md) left.

**How it showed.** `baton custody` said "commanded by police" of a vehicle that its heir had since driven.

**Cause.** It looked only at loans.

**Fix.** It goes by the terms of the last owner, at the recording's end or the entity's retirement. With `--json` that is `commander`.

**Tests.** `an_agency_joins_with_a_server_and_inherits_from_one_that_is_expelled`.
