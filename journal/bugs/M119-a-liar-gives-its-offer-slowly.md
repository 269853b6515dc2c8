# M119. A liar's slow checkpoint held up the offers of honest mates

**State:** fixed

**How it showed.** `docs/limits.md` said that a liar could slow a replica that is catching up, if no honest server had the checkpoint. With sound disks a test showed no such thing, since the replica turns to the newest at once.
But with disks that are [too slow for the checkpoints](S20-no-mate-writes-the-newest-checkpoint.md), a liar offered an old one of 24 MiB and gave each chunk just in time. A new disk voted after 17 s. That time grows with the size, so promise 30 was broken.

**Cause.** Offers were tried one at a time, and each for as long as chunks came.

**Fix.** While every offer that is under way is served by at most f mates, the next is begun beside it (`group/src/offers.rs`). At most f+1 are, each from another mate, so one is an honest mate's.

**Cost.** A replica whose mates lack the newest checkpoint may hold parts of f+2 checkpoints, where it held two, and their downloads share its link.

**Tests.** `a_liar_that_gives_an_old_checkpoint_slowly_does_not_hold_up_the_offers_of_slow_disks` fails without the fix.
`a_liar_that_gives_an_old_checkpoint_slowly_does_not_hold_up_the_newest` passed before it too.
