# A client at its agency's quota

These designs have been replaced by [one window](window.md).

**The problem.** A region takes only so many of an agency's commands in a tick, and a copy that comes to nothing uses that up too. About two
simulator seeds in 100,000 still had commands unanswered 15 s after the healing. In seed 3090814 a list of every answer showed why.
While a region was stalled, the client had gone on sending a full quota in each tick. Ninety ticks' worth was waiting when it resumed, the first
few copies had been lost, and each entity had moved. So for ten seconds the quota went on `OutOfOrder` and `NotHere`.

**How it was measured.** Such seeds are too rare to compare designs on. So a copy of the simulator was changed, and not committed, to draw only the hard case: 10 ticks
a second, a quota of 2, and a request every 30 to 36 ms. These are its seeds 0..6000, and the time from the healing until the world was healthy.

| design | failed | p99, s | slowest that passed, s | copies told to try again |
| --- | --- | --- | --- | --- |
| before (`c6a57eb`): count the answers, and hold back while copies are overdue and being wasted | 3 | 8.4 | 14.1 | 406,000 |
| and at most 12 ticks' quota unanswered (`f9d8ac3`) | 0 | 8.0 | 12.1 | 376,000 |
| **at most 12 ticks' quota aimed ahead, and a pause when a copy goes stale** (`6793b35`) | 0 | 7.8 | 12.2 | 391,000 |
| that, and no resending just after a block of many ticks | 0 | 7.6 | 12.5 | 400,000 |
| that, with a window of 6 ticks | 0 | 7.7 | 12.9 | 379,000 |

All but the first also have `e557df2`, which finds a refused rider (`bugs.md`). The last two were not committed.

**The window does the work; the rest is noise.** The third was kept for being simpler, and for having no count that can drift. An answer does not say which copy
it is for. So when copies that had been written off were answered after all, the second design counted newer ones as done, and a queue of twelve
ticks stood for ever while it believed that there was none. Now the client counts only what it has aimed at ticks that it has yet to see, which is exact.
A copy that is both late and useless makes it send nothing until the region has a tick with room.

**The price.** A region that catches up has a quota for each tick that it missed, and the client no longer fills more than twelve of them. And a client more than
twelve ticks from a region cannot use its whole quota.

**Two traps,** found by reading the new code: a clock that is set back left the window full of the future, and a region that was no longer
followed could never make room again (`71e434c`).

## When the mempool drops lists

**The problem.** The hard case was measured again at `74cf604`, where some seeds also draw a mempool with room for a single list. Of the 3,191 seeds that
were run, 1754 failed with 103 commands unanswered, and 883 passed after 13.9 s. A list of every copy and answer showed the same thing in both. A list that arrived
before the one ahead of it was committed was dropped, so about every other list was lost. The lists that got through named a lost command as their predecessor, and were
answered `OutOfOrder`. The queue then started again from its head, and lost it again, because the useless copies held the mempool's one place.

These are the 120 seeds that had been slowest, 1754 among them.

| design | failed | slowest that passed, s | seed 1754, s | seed 883, s |
| --- | --- | --- | --- | --- |
| before | 1 | 14.1 | failed | 13.9 |
| after `OutOfOrder`, one list in flight until the next answer | 2 | 12.4 | failed | 12.3 |
| that, and queues with nothing in flight get the quota first | 2 | 13.3 | failed | 10.6 |
| both, for 8 answers | 0 | 15.0 | 8.1 | 9.3 |
| **both, for 32 answers** | 0 | 12.4 | 9.3 | 6.7 |
| both, until the queue is empty | 0 | 12.9 | 9.3 | 6.7 |

The last was not kept because the queue of an entity that is commanded in every tick may never be empty. Each half was also tried alone on the 40 slowest seeds:
the order of queues alone failed three, and one list in flight until the queue is empty failed one.

With the design that was kept, all of the hard case's seeds 0..3200 pass, and the slowest takes 12.4 s.

**What remains is not waste.** Seed 1422 had taken 14.1 s because one agency had 270 commands for one region, which takes 20 a second. Only 6 copies there
were told to try again. A seed that draws a little more of that will fail whatever the client does.
