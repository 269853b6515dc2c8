# M3117. Three steps in a pause retire a server that was switched off

**State:** fixed

**Found by.** A tester of the control plane, on real processes.

**How it showed.** A server was stopped in a pause, and the director stepped one tick three times. The pause went on, and a standby took the server's place for good.

**Cause.** Each step counted as 3 s of silence, and a silence of over 6 s was taken to be older than the pause.

**Fix.** The schedule in force says when the clock ran. A silence counts while it runs, and in a pause only if the clock ran for the silence's first 3 s.

**Cost.** A server that was stopped in one pause is not replaced in the next, but only once the clock has run for the whole wait.

**Tests.** `a_server_that_is_off_during_a_pause_keeps_its_seats_through_steps`.
