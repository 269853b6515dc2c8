# M127. A checkpoint that is deleted before the link can carry it is never fetched

**State:** open

**How it showed.** In made-up time. With sound disks, a checkpoint every second and a link of 8 Mbit/s, a new disk did not finish one of 6 MiB in 60 s.
Nor did it finish 24 MiB on 50 Mbit/s, with `keep_ticks` of two seconds. With the default `keep_ticks` that took 4 s.

**Cause.** Mates delete a checkpoint once the next is `keep_ticks` old, whoever is fetching it. The replica then begins the newest, with nothing carried over, and has about `keep_ticks` for that.
With `keep_ticks` of ten seconds on 50 Mbit/s, 48 MiB came in 8 s and 96 MiB never. By that rule the defaults allow some 700 MB, which was not run.
That is about a dozen agencies at their full `held_bytes_max` in one region. `baton check` asks for no larger link then, so promise 30 is broken.

On 8 Mbit/s, which is far below the least link, it also failed with the default `keep_ticks`. It passed with a checkpoint every two seconds, or on 16 Mbit/s.
By reading, a download's first chunks are so late there that it counts as starved, and a newer checkpoint replaces it before it has learned to wait longer.

**Fix.** None was tried, since it was found too late to test one. Mates could keep a checkpoint, and the blocks after it, while it is being fetched. But that lets a liar fill their disks, so it needs a bound.

**Cost.** None.

**Tests.** `a_new_disk_gets_a_region_that_takes_longer_than_a_checkpoint_is_kept`, which is expected to fail.
