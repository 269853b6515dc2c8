# S19. A power cut during a start took events that were durable

**State:** fixed

**Found by.** A second reader, attacking the fix of [S14](S14-events-after-a-failed-sync.md).

**How it showed.** In a test that leaves noise in every page that is being written when the power fails. One region's replay was
cut short, and another region lost the events of six blocks. A group whose power fails twice in a row could lose them everywhere.

**Cause.** The fix of [S14](S14-events-after-a-failed-sync.md) wrote the events of every replayed block again, in place. Regions
take their checkpoints at different ticks, so those share pages with events that a checkpoint covers, which no replay makes again.
The simulator did not see it, since its torn writes harm only the bytes that were written.

**Fix.** Events are synced before any later checkpoint is written. So all are durable up to the last page that holds covered
events, and a start writes nothing there. Any that have rotted there are made again into the log.

**Cost.** None. A start writes less than it did.

**Tests.** `a_power_cut_during_a_replay_takes_no_events_that_a_checkpoint_covers`.

**Attacked.** A second reader, by reading alone, tried events that straddle the last covered page, and settled events that have rotted. The first were synced with the rest
before the checkpoint, and the second go into the log. Nothing was found.
