# G203. A backlog of commands cost work in every tick

**State:** fixed

**Found by.** A benchmark.

**How it showed.** An agency that offered 40,000 commands a second, with a quota of about 30,000, soon got 3,800 answered.

**Cause.** Each send walked and sorted all queues, so the client's thread was full and its lists left late.

**Fix.** A queue that only waits for room stands in a sorted line, and is not looked at until its turn (`client/src/commands/agenda.rs`).

**Cost.** None.

**Tests.** It is a matter of speed, so [the journal](../one-copy.md) has the measurement.
