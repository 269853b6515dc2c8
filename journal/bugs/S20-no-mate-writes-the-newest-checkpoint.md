# S20. A new disk cannot catch up while all its mates' disks are too slow for the checkpoints

**State:** open

**How it showed.** It is what the fix of [S11](S11-checkpoints-pile-up.md) left. With disks that need two seconds for each
checkpoint, and a checkpoint every second, the group went on and a new disk stayed `catching_up`. Nothing is lost, but the group has
no fault to spare meanwhile.

**Cause.** A replica downloads only the checkpoint that the newest commit vouches for, and moves on when that download starves and a
newer one is vouched for. Such mates write each checkpoint several intervals late, or leave it out.

**Fix.** None has been tried. Mates would have to offer the newest checkpoint that they have written, with its proof, and a replica
would have to choose among the offers in a way that no liar can use to hold it back.

**Cost.** None yet.

**Tests.** `a_new_disk_catches_up_though_every_mates_disk_is_too_slow_for_the_checkpoints`, which is expected to fail.
