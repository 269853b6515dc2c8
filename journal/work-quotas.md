# Quotas on work

These quotas also stopped honest agencies. [`lending.md`](lending.md) has what changed since.

**The problem.** Quotas counted entities and commands. A review had one agency spawn a thousand vehicles with 4 KiB of attributes that patrolled
over a border, and every server wrote 120 MB/s, also after the client had gone. All agencies also shared a region's ids and a border's room.

**Why one rate is not enough.** `siege.toml` allows a server of 8 replicas 12 MB/s, and the calm load takes 2.1. A new log is written twice, since its
segments are first filled with zeros. That leaves about 0.6 MB/s for each region. In the stampede each agency honestly causes four times that in one region.
No one rate lets the second through and stops the first, and a fixed burst that is large enough for the stampede is as large for the attacker in every region.

What differs is that a stampede moves many entities once, and the attack moves a few for ever. So an agency's burst is the price of moving all that it
holds once, and its rate is low. The source also pays for three wakes with each entity, which the destination credits. Without that, a
crowd that stops just after it arrives would use up a bucket that was sized for the few who were there before.

**Two buckets.** Wakes and crossings share one, so an attacker gets one rate and not the sum of two. Commands have their own, so that an agency
whose entities have used up the first can still retire them. A leader can put its own agency's commands straight into a block, so theirs is a rule of block validity.
It looks only at the balance before the block, which leader and voters know without executing anything.

**Marks and tombstones** were first priced in bytes with their command. But they last ten minutes, so by arithmetic that rate allowed millions in a region. A price high
enough to prevent that would have slowed the loading of a town, so they have a bucket of their own with a large burst.

**A throttled entity costs nothing.** Its motion has run out, so it stands, and no event is needed. That it waits, and its place in the queue, follow from its record,
so checkpoints and undoing a block needed nothing new. One `Throttled` event in a tick tells clients why, and lets the audit excuse only those ticks.

**A border's room** goes to an agency while it uses less than is free. Fixed equal shares would give an agency that has a crowd to itself only a twelfth.

**Measured**, on a machine that was three times overloaded, so only bytes count. The lie `bloat`, and the worst honest server:

| world | quotas | disk, MB/s | memory, MB |
| --- | --- | --- | --- |
| siege.toml's, 15 s | no attack | 2.1 | 49 |
| | both rates 256 KiB/s | 10.8 | 106 |
| | **both rates 192 KiB/s** | 9.2 | 91 |
| 2 regions on 4 servers, 5 s | the defaults | 2.3 | 39 |
| | lifted | 23.3, and rising | 92 |

The first guess of 256 KiB/s was too near the bound. The rates grow with the number of regions because of the whole exercise: by arithmetic its most popular
entity draws 10,000 commands a second, which cost 2.6 MB/s in one region. That was not run.

**What is left.** A region cannot know what an agency does in other regions. So one that fills every region and saves for minutes can cause a stampede in all of them
at once. `motion_bytes_per_tick` bounds that, and [`limits.md`](../docs/limits.md) has what it costs.

## What an agency could cost within its quotas, before `b7cb232`

- **It can spend its quotas in every region, and its allowance in every patch.** That is 0.4 MB/s of work for each replica of a server, and 6.3 MB/s for each
  of the server's patches. A server has one patch if the world's servers make whole groups, and otherwise up to 3f+1. Under the lie `bloat`, the worst honest server of `siege.toml`, with
  8 replicas, wrote 8.2 MB/s and took 0.26 cores and 144 MB. On links of 100 Mbit/s the world kept up, but the p99 handoff reached 0.5 s (`lending.md`).

  A patient agency first fills a region to its quotas. That costs each replica of it this much, if it gets the whole allowance (`cargo run -p baton-region --example greed`,
  on a loaded machine; the bytes are before packing):

  | | events and inputs, MB/s | checkpoints, MB/s | cores | memory, MB |
  | --- | --- | --- | --- | --- |
  | for the 15 s in which it spends what it has saved | 26 | | 1.0 | 130 |
  | for ever | 5.2 | 1.5 | 0.17 | 241 |

- **Savings are each region's own, so it can cause a stampede in every region at once**, after minutes of saving. A server with 20 replicas would fall behind while that lasts,
  and so would a link of 100 Mbit/s. A world that expects no stampede should lower `motion_bytes_per_tick`.
- **A region does not choose what its neighbours send it,** so it can be made to take in their motion budgets as well as its own, and the allowance of each patch that it touches.
  Four neighbours that were full of the agency's entities sent one region 16 MB/s in the 10 s in which they spent their savings, which took 0.05 cores at most to execute
  (`cargo run -p baton-region --example influx`).

- **Its entities can take half of a border's room:** 4 of 8 open releases, and 4,096 of a batch's 8,192 (`region/tests/region/quotas.rs`). Vehicles with 128 riders of 4 KB each
  take no more. One of them got into a batch under the default quotas, and two with none, and another agency's entity crossed in the same tick (`region/tests/region/riders.rs`).
- **Once a vehicle has invited it,** its people can fill all 128 seats and grow, so that one crossing costs the vehicle's agency 3.1 MB of its motion budget. That lasts until the host sets them down (the same file).
  As guests they can also take their agency beyond its quotas in a region, by as much as their host has spare there.
