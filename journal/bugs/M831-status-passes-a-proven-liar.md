# M831. `baton status` exited with 0 while a proven liar had a seat

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** It printed the proof of an equivocation, and exited with 0, which means that a disk may be replaced. A liar and a lost disk are two faults.

**Cause.** The exit code did not look at the evidence.

**Fix.** It exits with 3 until the convict has handed over its last seat. `baton amend` does not wait for that, so a convict cannot hold up its own removal.

**Cost.** A server that was convicted after `trust-disk` must be replaced too, before `baton status` exits with 0 again. The witness, which leaves such a server in its seat, now reads `is_whole` in that case.

**Test.** `a_world_is_degraded_while_a_proven_liar_has_a_seat`.
