# S14. Events whose sync had failed were lost in a later power cut

**State:** fixed

**Found by.** Not recorded.

**How it showed.** As [S2](S2-flush-only-in-the-cache.md), with the file of events failing in place of the log. After the power
cut no server had those blocks' events.

**Cause.** The start found the events in the cache, and so did not write them again. A checkpoint then put them beyond the reach
of any replay. An amendment's file could be only in the cache in the same way.

**Fix.** A start writes the events that it replays, if they are newer than every checkpoint. No others can be in doubt, since no checkpoint is written after
a job has failed. An amendment's file gets its name only once it is synced.

**Cost.** A start packs and writes up to one checkpoint interval of events for each region.

**Tests.** `events_whose_sync_has_failed_are_not_lost_in_a_later_power_cut`.

**Attacked.** Writing events again in place let a power cut during a start tear older ones: that is
[S19](S19-a-replay-tore-older-events.md).
