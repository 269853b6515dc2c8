# M122. A new disk fetched every region's offered checkpoint at once, and finished none

**State:** fixed

**Found by.** A second reader, attacking the fix of [M119](M119-a-liar-gives-its-offer-slowly.md).

**How it showed.** In made-up time, while measuring [M119](M119-a-liar-gives-its-offer-slowly.md). All mates' disks were too slow for the checkpoints, and a new disk had 16 regions of 2 MiB on a link of 50 Mbit/s.
After 40 s it had been sent 300 MiB, and voted in none. It was the same without M119's fix.

**Cause.** [S8](S8-all-downloads-at-once.md) makes regions take turns, but counted only the newest checkpoint. One that was [offered](S20-no-mate-writes-the-newest-checkpoint.md) did not count, so they shared the link, and each was deleted before it was whole.

**Fix.** A region's largest offer counts too, while any mate serves it. It may have only one honest source, so more cannot be asked for.
A region never waits for its own.

**Cost.** While a liar gives an offer slowly, other regions' downloads may wait, until the region has an honest mate's checkpoint. If its honest mates are all down, that is for as long as the liar takes.
On an unlimited link, 32 regions of 8 MiB voted within 20 s, where they had within 16.

**Tests.** `a_new_disk_on_a_thin_link_gets_every_region_from_the_offers_of_slow_disks`, which fails without the fix. With it the disk votes in all 16 after 27 s.
Since mates keep what is being fetched ([M127](M127-a-checkpoint-too-large-for-the-link.md)), it fails only if that is taken out too. In five other worlds this fix no longer made a clear difference.

**Attacked.** A liar could make two regions wait for each other's offers, which is fixed: [M128](M128-two-regions-wait-for-each-other.md). By reading, no turn is kept by a download that is dropped,
a replica that leaves or a restart, since a turn is held only in memory and lapses after a second. Its test now shares its link with [M127](M127-a-checkpoint-too-large-for-the-link.md)'s, with the same faults and limit.
