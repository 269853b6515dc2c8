# O9. `baton status` exited with 0 while a server was cut off

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** One server reached the operator and none of its mates. `baton status` counted it as voting and exited with 0,
which says that another may be restarted.

**Cause.** It looked only at each replica's standing. A stall would not have been enough either, since that shows only after 3 s,
and never in a pause.

**Fix.** A replica's status names the mates that it has not heard for four heartbeats, which go on in a pause. It is unhealthy if
they are more than f. `baton status` also exits with 3 if any two mates that both answer do not hear each other, since a restart
could leave them needing each other for a quorum.

**Cost.** A new field in the status. `baton status` exits with 3 for a moment longer after a start, until every link is up.

**Tests.** `status_is_not_0_while_a_server_is_cut_off_from_its_mates`, `a_server_that_is_cut_off_in_a_pause_is_not_healthy`,
`one_replica_that_cannot_be_counted_on_is_named_and_makes_the_exit_code_3`.

**Attacked.** A second reader saw the test for a pause fail without the list of unheard mates. A cut that leaves the connections
open still gave 0 for a second or more: that is [S21](S21-status-0-just-after-a-cut.md).
