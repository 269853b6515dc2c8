# G18. A power cut left a recording that could not be resumed

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** After a power cut the unsynced end of the file was zeros, from the middle of an entry on. `baton record` would not go on with it,
and the servers keep only two minutes.

**Cause.** That of [S9](S9-recording-after-a-power-cut.md).

**Fix.** That of S9.

**Cost.** None beyond S9's.

**Tests.** `what_has_been_synced_can_be_read_and_resumed_after_a_power_cut`.

**Attacked.** See [S9](S9-recording-after-a-power-cut.md).
