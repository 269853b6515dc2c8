# M3616. No takeover comes while the standby can still hear the server

**State:** open

**Found by.** A tester of the control plane, on real processes.

**How it showed.** A server lost its links to all but its own agency's standby, as with a wrong firewall. It was never replaced.

**Cause.** A standby opens a case only for a server that it does not hear itself.

**Proposed fix.** Let the signed absences of f+1 mates open a takeover, and keep the guard against a dark site. Asking the suspect whether it hears its groups would not do, since it may lie, or may hear and not be heard.

**Tests.** `test_a_server_that_only_its_standby_hears_is_taken_over` is expected to fail.
