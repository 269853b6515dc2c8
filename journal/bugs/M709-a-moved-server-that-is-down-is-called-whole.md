# M709. "Every group is whole" while a server with a new address is down

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A server was given a new address, stopped, and never started. `baton amend status` exited with 0. Moving the next server would have halted the group.

**Cause.** Only groups whose seats had changed were looked at.

**Fix.** Each server whose address has been amended is awaited too. Awaiting every server would make any amendment wait for a dead one that it does not concern.

**Cost.** As after a change of seats, later amendments' commands also wait for that server, unless given `--no-wait`.

**Test.** `moving_a_seat_to_an_idle_server_and_back_and_a_server_to_another_address`.
