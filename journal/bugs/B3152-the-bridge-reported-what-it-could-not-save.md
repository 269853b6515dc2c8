# B3152. A TAK bridge reported what it could not save

**State:** fixed

**Found by.** A trial of the bridge's memory, and a reader of the limits, who saw that it need not be one.

**How it showed.** The disk was full, markers changed, and the bridge was killed. The next bridge removed live markers, and brought back deleted ones.

**Cause.** The bridge went on reporting while its writes failed, so the world got ahead of the memory, by which the next bridge goes.

**Fix.** Nothing is reported until all that has been heard is on the disk. Events wait in the bridge, which tries the disk every five seconds. Meanwhile all its entities are tagged `unconfirmed`, and its reports are counted as failed. A kill in that time is the same as a broken link.

**Other options.** Hanging up on the TAK server would lose the events for good, if the server does not repeat them.

**Cost.** While the disk fails, no marker appears, moves or goes. [The memory's design](../tak-memory.md#options) had chosen the opposite. The limits said: "If its file was lost or could not be written, a restart can remove markers that the server does not repeat". That now holds only for a lost file.

**Tests.** `test_what_cannot_be_saved_waits_and_all_is_unconfirmed_meanwhile` failed without the fix.
