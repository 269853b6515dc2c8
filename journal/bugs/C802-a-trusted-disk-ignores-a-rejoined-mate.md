# C802. A trusted disk does not follow a mate that has just rejoined

**State:** fixed

**Found by.** A tester of lost disks, on real processes.

**How it showed.** A trusted server was restarted between two steps of one tick. `baton status` exited with 0, and stopping one survivor halted the group until it was back. It came with the fix of K100.

**Cause.** Once its nonce is committed, a trusted disk stops asking who remembers.

**Fix.** It asks until it has rejoined, as a seat of the council always did.

**Why that is safe.** The new answers come only after block h holds its nonce, and matter only at h+1, since that block ends the trust. The nonce is newer than the lost disk.
So that disk signed nothing on top of this block h, and the server has no lock to forget there. Following is then only a restraint on an honest seat.
A mate answers by the same rule as before, and one that has rejoined casts no vote at or below its fence.

**Cost.** The nonce may be in two blocks, which changes nothing. In a pause between the two, the request is repeated.

**Attacked.** A second reader played 16 orders of steps, a restart and a dead server in made-up time. None halted, and no leader was blamed for the repeated request.

**Tests.** `a_trusted_disk_follows_a_mate_that_rejoins_before_it` was seen to fail without the fix.
In the model's `a_trusted_disk_loses_no_block_however_many_disks_are_lost`, two seats may now rejoin, below the height or above it. With all four it is sound too, in 4.1 million states.
