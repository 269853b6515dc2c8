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
