# S18. A start warned of lost events that nobody was owed

**State:** fixed

**Found by.** The review of `b7cb232`, which saw the warning in a run of the witness and did not trace it.

**How it showed.** After a plain kill or power cut, a server warned that blocks "have lost their events", and said so again at
every start. Seeds 2000000000116 and 2000000000142 showed it. It was always for a region whose seat the server had given up, and
often had been given again.

**Cause.** A crash takes the last second's events, and a start makes them again from a checkpoint. A server deletes a region's
checkpoints when it gives up the seat, but the log that all regions share still has the blocks. Nothing is lost, since the group
that has the seat keeps them.

**Fix.** A start warns only of blocks that are within the last `keep_ticks`, which are those that the backfill then fetches.

**Cost.** None.

**Tests.** `lost_events_from_an_earlier_time_in_a_seat_are_not_warned_of`.

**Attacked.** By reading only. Nothing was found.
