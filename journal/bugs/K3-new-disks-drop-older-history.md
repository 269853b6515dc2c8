# K3. Replacing disks lost ticks that a late recorder needed

**State:** fixed

**Found by.** Reading, when [the budget of history](../history-budget.md) was built.

**How it showed.** A recorder was down, and its group's disks were replaced one after another, by the book. Only the last `keep_ticks` were left.

**Cause.** History beyond `keep_ticks` was not backfilled, and a new disk knew of no recorder.

**Fix.** [M701](M701-relocate-drops-a-recorders-ticks.md) fetches back to the oldest recorder, and [R727](R727-a-new-disk-knows-no-recorder.md) tells a new disk of it. History that no recorder has asked for is still not fetched.

**Cost.** While a recorder is far behind, a new disk says `restoring` for longer.

**Tests.** `a_stopped_recorder_is_known_after_every_disk_and_a_seat_are_replaced`, with `a_new_disk_fetches_what_a_recorder_lacks_however_slowly_and_keeps_it`.
