# S30. A liar's old checkpoints take every turn among the offers

**State:** fixed

**Found by.** A second reader, attacking the fix of [S20](S20-no-mate-writes-the-newest-checkpoint.md).

**How it showed.** By attacking the fix of [S20](S20-no-mate-writes-the-newest-checkpoint.md), in a script. A liar offered an old checkpoint and really sent it. The honest offer that was next in line was never tried.

**Cause.** An install forgot all other offers. An honest mate offers only when it is asked, and a liar at any time, so the liar was first again.
It could lead a new disk through all old checkpoints, more slowly than new ones came, for as long as the mates' disks were slow.

**Fix.** The other offers keep their places. Those that the install has passed are dropped, as before.

**Cost.** A replica may download one more checkpoint of each mate than it needed.

**Tests.** `a_liar_whose_old_checkpoint_is_installed_does_not_get_the_next_turn_too`.

**Attacked.** By reading only. A liar that offers again during its download goes behind every offer that is waiting, a new offer keeps its sender's place, and an install drops only offers that it has passed.
So f liars get at most f turns before an honest offer, besides the download that is under way. Nothing was found.
