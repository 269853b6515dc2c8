# R727. A server or disk that is newer than a stopped recorder does not warn of it

**State:** open

**Found by.** Reading, as [R703](R703-new-seats-know-no-recorder.md) and [M701](M701-relocate-drops-a-recorders-ticks.md) were fixed.

**How it showed.** It has not been run. A new disk fetches only `keep_ticks`, so replacing three disks while a recorder is down loses ticks that it needs.

**Cause.** Only the recorder itself tells a server of its place.

**To try.** Have mates hand the places over. That takes a new message.

**Tests.** None.
