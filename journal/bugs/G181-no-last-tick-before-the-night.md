# G181. In a pause whose resume was planned, a watch never got the last tick

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** A pause was planned, and its resume for eight hours later. A watch with `every_ticks=200` stayed at tick 37 though the world paused at 170, and kept an entity that had been retired at 113.
The map's view said that the next pause was years away.

**Cause.** The rest of [G146](G146-a-hidden-pause.md). Both looked only at the schedule's end, and a schedule with a resume has none.

**Fix.** A watch asks whether the clock stands still, and if so goes to the tick at which it stands (`gateway/src/live/watch.rs`). It then also looks again at its stale regions.
The view counts to `Schedule::next_pause`, and gives zero while the clock stands.

**Cost.** The update that a pause cuts short can come a tenth of a second later than it did.

**Tests.** `a_watch_and_the_map_stop_at_a_pause_whose_resume_is_planned`. A planted bug in `lab/planted/pictures.toml`.

**Attacked.** 240 loaded entities waited to set off, many at a border, while people boarded and alighted. Up to ten watches were compared with snapshots at 21 pauses whose resume was planned.
Each reached the pause's tick, and none of 39,384 comparisons differed. Before the fixes of G180 and G181, 3,834 did in one run.
