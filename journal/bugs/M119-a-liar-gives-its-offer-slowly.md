# M119. A liar's slow checkpoint held up the offers of honest mates

**State:** fixed

**Found by.** Not recorded.

**How it showed.** `docs/limits.md` said that a liar could slow a replica that is catching up, if no honest server had the checkpoint. With sound disks a test showed no such thing, since the replica turns to the newest at once.
But with disks that are [too slow for the checkpoints](S20-no-mate-writes-the-newest-checkpoint.md), a liar offered an old one of 24 MiB and gave each chunk just in time. A new disk voted after 17 s. That time grows with the size, so promise 30 was broken.

**Cause.** Offers were tried one at a time, and each for as long as chunks came.

**Fix.** While every offer that is under way is served by at most f mates, the next is begun beside it (`group/src/offers.rs`). At most f+1 are, each served by another mate, so an honest mate serves one.

**Cost.** A replica whose mates lack the newest checkpoint may hold parts of f+2 checkpoints, where it held two, and their downloads share its link.
At f = 1, with no liar and mates whose slow disks leave out different checkpoints, a new disk was sent up to 2.5 times as much, and took up to twice as long. With sound or equally slow disks nothing changed.

**Tests.** `a_liar_that_gives_an_old_checkpoint_slowly_does_not_hold_up_the_offers_of_slow_disks` fails without the fix.
`a_liar_that_gives_an_old_checkpoint_slowly_does_not_hold_up_the_newest` passed before it too.

**Attacked.** New disks with 1, 4 and 16 regions were run on links of 8 to 50 Mbit/s, with and without the fix. None that had caught up without it failed to with it, though a link that barely suffices for one download could.
A liar could still fill every place ([M121](M121-a-liar-serves-an-honest-offer.md)), and offers took no turns ([M122](M122-all-offers-at-once.md)). Groups with f other than 1 were attacked only by reading.
The two older tests that now share helpers have the same steps and assertions.
