# G1541. Reports for many lost entities held up their gateway's commands

**State:** fixed

**Found by.** `lab.readers.whole --parts feed`, when it moved 83,000 keys across the map at once.

**How it showed.** In a sound world, up to 90% of that gateway's commands ended as `unknown`, and its status called every region `unknown`.

**Cause.** Searches of the whole world had no bound on their ids, and were repeated when they timed out. They filled the servers' queues of questions.

**Fix.** Each is short, and only two are under way. [The journal](../command-tail.md#searches-of-the-whole-world) has the figures.

**Tests.** `a_flood_of_lost_ids_is_sought_in_short_searches_as_fast_as_they_end_and_in_turn`.
