# G16. A Python watch hangs when its gateway's machine loses power

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A watch whose connection fell silent without being closed was still blocked after 100 s, with no error.

**Cause.** A watch sends nothing, so nothing could show that the other end had gone.

**Fix.** The channel pings every 10 s while a call is open, and gives the connection up 10 s later. A watch then resumes, a read fails, and a command is unknown.

**Cost.** A gateway that is frozen for over 10 s loses its Python callers' calls. A proxy must allow the pings.

**Tests.** `test_a_watch_outlasts_a_power_cut_of_the_gateways_machine`.

**Attacked.** Its test still passes now that Python opens a new connection for each run.
It fails without the pings. A watch of a paused world and an idle channel kept their connections for four minutes, and both worked afterwards.
