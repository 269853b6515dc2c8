# G73. A Python connection to a parent sent its commands to a branch

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A simulator was connected to a gateway, which was restarted on a branch. A branch has its parent's tokens, so the connection went on with no error. Its commands and reads
went to the branch, where the parent's later ids are issued again to other entities.

**Cause.** Python did not send the header `baton-world`, as the map does.

**Fix.** Every command, read and change of the clock names the world that `connect` found, and another world's gateway refuses it as `impossible`. A watch still follows, since it says so with `reset`.

**Cost.** After such a restart a program must connect again.

**Tests.** `test_a_connection_to_a_parent_does_not_command_its_branch`.

**Attacked.** A connection goes on through a restart of its gateway on the same world (`test_a_connection_outlasts_a_restart_of_its_gateway`).
