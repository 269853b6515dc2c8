# O8. `baton send` reported failure for a command that then applied

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** An outage overtook a command. `baton send` exited with 2, "could not be done", and said nothing of the copy that servers still held. In seven runs of the witness it applied afterwards.

**Cause.** Only a timeout was treated as an unknown outcome, and even that had the exit code of a failure.

**Fix.** Once a command has been handed to the client, every error but "it was never sent" is an unknown outcome. That has its own exit code, 3 (at first 4: see [W31](W31-a-fifth-exit-code.md)).
So has an answer that cannot be printed.

**Cost.** Scripts must know the new code. Two tests that expected 2 with this warning now expect 3.

**Tests.** `a_command_that_an_outage_overtakes_is_not_reported_as_failed`.

**Attacked.** `baton clock` exits with 3 as it should. `baton amend submit` and `baton inject` did not ([T16](T16-unknown-exit-codes.md)). The two changed tests demand the same words as before.
