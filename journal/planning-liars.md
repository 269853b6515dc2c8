# Liars that plan, and forgeries that are wrong in one way

**The problem.** A review halted a world with one agency's keys, after 340,000 clean seeds. Our liars sent junk at a rate.
None set up a state in order to exploit it, none used its agency's client key, and no seed came near a bound of 4 MiB.
The same review planted bugs in checks that no liar challenged, or challenged with a forgery that a second check also refused.

All the runs on real processes below were made at a load of 25 to 135 on 32 cores. Their counts of cores, memory and
disk mean something. Their latencies mean little.

## The three lies against the unfixed servers

The world of `scenarios/siege.toml` at f89e308, with one lie for 15 s. These were first versions of the lies, in the old formats.

| lie | worst honest server | and |
| --- | --- | --- |
| `grind` | 0.91 cores, 219 MB | p99 handoff 1,345 ms |
| `hoard` | 0.90 cores, 603 MB | |
| `wedge` | 45 to 65 MB/s of disk | no halt in seven runs, three of them in a world of four servers |

In made-up time the same `wedge` stopped its group at tick 28 for as long as it was kept up. On real processes it had to
move 12 MB to each mate within about 100 ms, and in several runs the liar had lost its lead before the trap was due.

## The lies as they are now, with each defence taken out

`lab/planted/sieges.toml` has the edits, and `lab/drill/tests/sieges` the tests. Work is counted in allocations, and
memory by dropping the server and counting what is freed, so neither rests on the server's own account. The first column of
figures is from before the last strengthening of `grind` and `hoard`.

| taken out | lie | with it | without it |
| --- | --- | --- | --- |
| a proposal's commands are kept outside the mempool | `wedge` | every tick on time | halted, at f = 1, 2 and 3 |
| rate limits | `grind` | 2.1 million allocations in 4.8 s | 6.7 million in 5 s |
| the limit on a message's fields | `grind` | 14 to 24 MB in one call | 108 MB |
| the bound on early messages | `hoard` | 14 MB | 35 MB |
| the bound on the mempool | `hoard` | 14 MB | 101 MB |
| the bound on postdated commands | `hoard` | 14 MB | 46 MB |

On real processes without the first defence, `wedge` stopped a region of the siege's world for good: 48 s, until the run
gave up. In two runs of a world of four servers it stalled one for only 0.45 s. With every defence, the worst honest server
of `siege.toml` took 0.08 cores and 57 MB under `wedge`, 0.34 and 127 under `grind`, and 0.13 and 107 under `hoard`.

## In the simulator

One seed in twelve is a siege of a calm world, and storms draw the same lies. The liar is shown each honest server's heights
and held bytes, so a wedge gives up its lead only when it sees that the mempools are full. It mostly leaves for good,
because one that comes back honest can free the group with its own empty proposal. Seeds shrink `mempool_bytes`,
`early_bytes` and the quotas, except `records_max`. What a server holds for others must stay within a bound worked out from those
limits, and must once be nothing after the liars have gone.

| planted | of the first 400 seeds |
| --- | --- |
| a proposal's commands go through the mempool | 9 fail, 8 of them by a halt; the first is seed 0 |
| the mempool has no bound | 15 fail |
| one seat counts again if its seal differs | 49 fail |
| fetched blocks' certificates are not checked | 6 fail |
| a peer's word is taken that our disk is old | 12 fail |
| a parcel is not bound to its destination | none fails, but `refused.ParcelDestination` falls to 0, which fails the test |
| a checkpoint's proof is not checked by the client | none fails, but `refused.ClientCheckpointCertificate` falls to 0 |

**Counting refusals.** A count of errors by kind was too coarse: a dozen checks all say "wrong content". So the liar
names each forgery and sends it in a frame of its own, and the simulator counts it only if handling that frame raised the
receiver's count for the one reason that belongs to it. There are 40 checks and 8 defects of a certificate. Three checks have
no forgery. Two are of a false block's proposal, which would need f+1 true accusations. The third is of a whole block sent
in answer to a request, whose code is the same as for fetched blocks.

## Wrong guesses

- *That a budget has no bearing on how long a recovery may take.* With 1,500 bytes a second for the commanding agencies' commands,
  13 of 1,500 seeds had commands unanswered after 15 s: that budget pays for about three a second. Raising it to 8,000 passed, but tested
  less. So it is 1,500 again, and only the time in which it is used up is excused, for the clients alone and for at most 45 s.
- *That small mempools were an unfair test.* Seed 1,453 missed the 15 s with room for one list, and storms were given at least 64 KB.
  That hid a fault of the client: after a stall it waited 64 ticks between copies of a dropped command, though the region was
  answering its other commands at once. Such an answer now ends the backoff. The seed took 18.6 s, and takes 10.6. Storms go down to 1 KB again.
- *That a server must hold nothing 15 s after a storm.* A besieger with a fast clock leaves commands that are rightly kept for up to
  200 ticks. The run now waits that long for them to go.
- *That every replica is always on time under a siege.* One that has caught its leader lying ignores it for half a second,
  and was two ticks behind. The test of `hoard` allows those two in the liar's region, and none elsewhere.
- *That a liar's own size does not matter.* Once its lie is over it counts as honest, and a run showed a server of 576 MB. With the
  queue of the liar's client bounded in bytes and not in frames, the next showed 119.
- *That `bloat` could number its commands from 1.* Restarted, it used the numbers again, and the audit reported one id
  applied twice. A hostile agency could make any passive recording say that of honest servers, so the audit of one now
  names the agency instead (`crates/audit/src/repeats.rs`).

## Still open

With the small budgets and mempools back, two of the first 6,000 seeds miss their recovery. Neither loses or misapplies a command.

- **2,834.** At 1,500 bytes a second the client keeps the mempool's queue full. By its turn a copy is often a repeat, or its entity has
  left, so most of the budget buys nothing, and commands are still waiting after 60 s. Pausing for 32 ticks after the last answer, in
  place of 12 after the first, shortened the queue and was not enough, so it was not kept.
- **20,833,** the one failure in seeds 10000..22000 at `1a7ba05`, looks like 2,834. A minute after the healing an agency was still throttled, and 44 of the
  last 81 answers were `Replayed`.
- **4,087.** A mempool with room for one list passed about seven of one agency's commands a second, and 36 were left after 15 s.
