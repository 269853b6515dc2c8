# M34. A long recording could not be resumed in time

**State:** fixed

**Found by.** The review of `b7cb232`, as a suspicion. Who then showed it is not recorded.

**How it showed.** A recorder that went on read the whole file first. At 200 MB a second, 24 GB take the two minutes for which servers keep ticks, and the recording then ends for good.
The test shows that the file's beginning was read. The time itself was not measured.

**Cause.** Only the entries said how far each region had got.

**Fix.** After every 16 MiB the recorder writes a bookmark with each region's first and last tick, and the file's first frame points to the newest that is synced. Only a recorder that goes on, and the default of `baton branch --at`, use it.

**Cost.** Ten bytes for each region in every 16 MiB. Damage before the bookmark is found by the audit, and no longer by the recorder.

**Tests.** `a_recorder_goes_on_with_a_long_recording_without_reading_its_beginning`.

**Attacked.** By reading only: a false bookmark can move the default tick of a branch, but that tick is then replayed and checked like any other.
