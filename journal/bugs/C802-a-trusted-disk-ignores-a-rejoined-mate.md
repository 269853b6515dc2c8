# C802. A trusted disk does not follow a mate that has just rejoined

**State:** open

**Found by.** A tester of lost disks, on real processes.

**How it showed.** A trusted server was restarted between two steps of one tick. `baton status` exited with 0, and stopping one survivor halted the group until it was back. It came with the fix of K100.

**Cause.** Once its nonce is committed, a trusted disk stops asking who remembers.

**To try.** Keep asking while the fence is `Trusted`. No fix was built.

**Tests.** None yet.
