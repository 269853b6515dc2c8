# R61. An outlived roster's history hardly moves on a slow link with a long queue

**State:** open

**How it showed.** By attacking [R12](R12-copies-in-overload.md), in made-up time. A reader wanted 2,000 blocks of a group that had since been changed twice, over a link that carried 50 blocks a second and queued any number.
It had 201 after two minutes, and no more after three. If only 64 blocks were queued for each server, it had caught up by then. So it had at 100 blocks a second, with either queue.
The reader is within `keep_ticks` and cannot go on, which breaks promise 27.

**Cause.** By reading. Each such block must come from f+1 replicas. A request has no end, so the first replica queues the whole history, and the next one's blocks wait behind it. The stream meanwhile changes replicas, and each queues it all again.

**Fix.** None has been tried. A request would have to say where to stop, or witnesses would have to send only hashes, and either changes the protocol.

**Cost.** Nothing wrong is delivered. But a reader that waits for too long ends with `Trimmed`.

**Tests.** Expected to fail: `a_reader_gets_through_the_history_of_an_outlived_roster_though_its_link_queues_all_of_it`.
