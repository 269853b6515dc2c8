# R727. A server or disk that is newer than a stopped recorder does not warn of it

**State:** fixed

**Found by.** Reading, as [R703](R703-new-seats-know-no-recorder.md) and [M701](M701-relocate-drops-a-recorders-ticks.md) were fixed.

**How it showed.** A new disk fetched only `keep_ticks`, so replacing three disks while a recorder was down lost ticks that it needed, with no warning.

**Cause.** Only the recorder itself told a server of its place.

**Fix.** With each heartbeat, a server tells a region's mates of the recorders that it has not heard for 3 s (`Message::Recorders`). A mate takes a place that f+1 name, and moves its own only as far as f+1 bear out (`server/src/hearsay.rs`).
What the agency itself has said in this run stands against that, or a message in flight could bring back a recording that has ended.

| option | why not |
| --- | --- |
| A new disk asks once | It cannot tell when to stop: of 2f answers, f may be lies, and the rest may come hours later. |
| Believe one mate | A liar could make another agency's `baton status` exit with 3 for good. |

**Cost.** A new message, of 14 bytes for each stopped recorder and region, to each mate five times a second. None is sent while all recorders run. Only eight of an agency's are named for a region.

**Attacked.** A tester of upkeep lost ticks in two ways. A newcomer took the later of a liar's word and one honest mate's, and then bore the liar out. It now takes the earlier, and hearsay moves no place back.
And an agency's running recorder made a new disk drop its stopped one as lost, before the backfill had reached it. That now waits for the backfill.

**Tests.** All of `crates/server/tests/node/recorders.rs`, and `a_running_recorder_does_not_make_a_new_disk_give_up_a_stopped_one`.
