# S700. A task of an unknown agency aborted a server

**State:** fixed

**Found by.** The simulator, in seeds 100002000909100015, 1100002000909100015 and 1100002000909100213 at `066d6f8d`.

**How it showed.** A server panicked in `Shares::waiting`.

**Cause.** A wiped server, still at the first edition, got a frame from a client of an agency that was admitted later. It had no share for that agency.
A real handshake refuses such a key, and the simulator has none, so no real server is known to be able to get that frame.

**Fix.** The task waits until the agency has a share. The simulator still sends such frames, which is stricter.

**Tests.** `a_task_of_an_agency_that_we_do_not_know_yet_waits_and_aborts_nothing`.
