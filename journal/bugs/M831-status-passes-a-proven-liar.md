# M831. `baton status` exited with 0 while a proven liar had a seat

**State:** open

**Found by.** A tester of the operator's tools.

**How it showed.** It printed the proof of an equivocation, and exited with 0, which means that a disk may be replaced. A liar and a lost disk are two faults.

**Cause.** The exit code did not look at the evidence.

**Tried.** Exiting with 3 until the convict had left broke the documented procedure for lost disks (C804), and was withdrawn. A trusted server's second vote must first be told from a lie.

**Test.** `a_world_is_degraded_while_a_proven_liar_has_a_seat` is expected to fail.
