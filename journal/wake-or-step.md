# Wake entities on events, or step them all?

**The problem.** A server holds about 200,000 entity copies, and about 0.5% of them change in a tick.
Stepping them all reads memory in order and needs no queue. Waking only those that are due does
less, but each one is a cache miss, and the queue must be kept up. Past some share of changing
entities, stepping should win. We wanted to know where.

**What was built.** Both, behind one function, with everything else shared; both passed the same tests.

- *Wake:* a timing wheel of four-byte hints (`crates/region/src/population/wheel.rs`).
- *Step:* commit `4bea454`, with `--features step`. One pass over the records in memory order, with no
  division, no hard-to-predict branch and no queue. It does not write positions back, so it is
  cheaper than a classic stepper.

**Measured** with `cargo run --release -p baton-region --example ticks -- shares`: 20 regions of 10,000
walkers ticking in turn on one core, staging and committing, hashes included. Mean microseconds a
region-tick, as the lowest and highest of three alternating runs. The machine (AMD EPYC, 32 cores) was
shared and very busy, with a load of up to 32, which hurts stepping more, so read the lowest figures.

| changing in a tick | wake | step | step / wake, lowest |
| --- | --- | --- | --- |
| 0.02% | 7-8 | 107-233 | 16 |
| 0.12% | 11-13 | 118-220 | 11 |
| **0.5%** (what we expect) | **27-30** | **158-283** | **5.9** |
| 4% | 155-169 | 330-502 | 2.1 |
| 10% | 346-368 | 416-793 | 1.2 |
| 14% | 495-633 | 553-836 | 1.1 |
| 20% | 690-845 | 738-798 | 1.07 |
| 33% | 1,141-1,258 | 1,166-1,469 | 1.02 |
| 50% | 1,604-2,091 | 1,553-1,783 | 0.97 |
| 100% | 2,009-2,524 | 2,361-2,510 | 1.18 |

On uneven load, one run each: a region of 900,000 at 0.5% took 1.9 ms a tick waking and 20 ms
stepping; the source of a stampede (720,000 people, 3,000 leaving a tick) 8 ms and 20 ms.

**The choice: wake.** It wins clearly below 10%. From about 20% the two are within the noise of each
other, and the lowest figures cross between 33% and 50%. At 0.5%, the test-scale world's 16,640
replica-ticks a second extrapolate to 0.45 of a core waking and at least 2.6 stepping, out of 6.

**A wrong guess.** We expected stepping to win outright at a high share. It never does: by then the
time goes on what both must do (the new motion, the event, its hash, the undo entry), and the wheel
adds little to that. At 100% every hint lands on one spoke, which is the wheel's best case.
