# S10. A server that restarted often never trimmed its disk

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** After 30 restarts a server held 20.7 MB, and its mate 1.5 MB. A crash loop would have filled the disk.

**Cause.** Blocks are kept for a time as well as by count, and that time began anew at each start.

**Fix.** Flushes say for how long the server has run on this disk in all, and a start reads the age of each part of the log from
that (`store/horizons.rs`). All that one run wrote counts
as young as that run's end, so clients have time to reconnect. Going by the wall clock instead caused [S12](S12-an-outage-aged-the-log.md).

**Cost.** A new kind of entry in the log, of 25 bytes, in each flush.

**Tests.** `a_server_that_restarts_more_often_than_it_keeps_ticks_still_trims_its_disk`,
`a_server_that_restarts_often_trims_its_disk_past_a_halted_region`.

**Attacked.** A second reader restarted a server every 1, 0.5, 0.3 and 0.15 s. The last never trimmed: that was
[S22](S22-too-short-a-run-to-trim.md).
