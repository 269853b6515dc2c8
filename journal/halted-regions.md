# Trimming the log past a halted region

**The problem.** All of a server's regions share one log, which is trimmed from its oldest end. A halted region needs its last blocks,
its votes and its lock, so it held up the oldest segment, and the other regions filled the disk behind it. A review found this by reading.

**Options.** Only the last was built, so only it was measured.

- *Leave the halted region's segments, and trim those after them.* Nothing is copied. But a hole in the log is how damage is recognised,
  each halt would keep some three minutes of every region's log, and a group that goes on through rounds writes into every new segment.
- *Move the halted region to a file of its own.* That is a second format, with its own torn writes, and a second way to start.
- *Append what is still needed to the log again*, as log-structured stores do. Chosen: there is no new format, and a start that finds both
  the original and the copy reads the same state from them.

**How it goes.** A segment is overdue after `keep_ticks` and two checkpoint intervals, which is four minutes by default. No running region
needs it by then, so a healthy server copies nothing. Each flush then carries about 256 KB of copies, or one block if that is larger.
Votes and the lock are written again together from memory, because a start takes the last lock that it reads for the newest.
A replica now remembers only its claims of the last two rounds and of its lock's round, or they would grow for as long as the halt lasted.

An old segment goes only once a further flush follows the copy. The loss of the last flush cannot be told from a torn write, so a
server would otherwise lose old votes without knowing that it must rejoin.

**Measured** by `three_hours_of_rounds_and_restarts_lose_nothing_and_do_not_grow_the_disk`, in which one region halts, the other writes
a page every ten seconds into 32 KB segments, and the power fails every 16 minutes. The most that the disk held, in KB:

| | first hour | second | third |
| --- | --- | --- | --- |
| without copying | 1,623 | 3,082 | 4,573 |
| with it | 337 | 345 | 345 |

**Wrong guesses.** Three new tests were wrong as first written. One expected a group to resume within 0.7 s of a halt that had reached round 34. It took
2.06 s, because Tendermint's timeouts grow with the round. That test now waits for the first block, and keeps its limit for catching up.
Another expected a segment to be overdue while it was still being written, and the third chose a liar that was never asked.

**Left.** A start takes every segment for new, so a server that restarts more often than every four minutes does not trim past a halt.
