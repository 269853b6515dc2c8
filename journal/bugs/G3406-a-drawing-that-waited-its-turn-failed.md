# G3406. A drawing that only waited its turn was `unknown` or `unavailable`

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** Behind 6,000 commands, a small drawing was `unknown` after 10 s, with no ticket, and took effect later. A large one was `unavailable`. A spawn that was sent with them was applied.

**Cause.** Revisions waited one flat timeout, where the gateway's other commands wait for as long as they make progress.

**Fix.** That rule is now the client's `patience_left`, which the gateway's commands and the writer of shapes share. So `baton send draw` and an event list's uploads have it too.
The gateway awaits a revision's last command as it does any other, which gives it a ticket. One with no uploads no longer holds one of the eight turns meanwhile.

**Cost.** A long drawing holds its turn for as long as it waits.

**Tests.** `test_a_drawing_that_only_waits_its_turn_is_waited_for` and `test_a_drawing_whose_region_has_halted_is_unknown_with_a_ticket`.
