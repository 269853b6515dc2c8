# Telling an agency that its link is too small

On links of 100 Mbit/s the evacuation once had a p99 handoff of 23 s, and nothing warned of that before the exercise.

**Where the link is declared.** On the agency's card, and not in the world file. In the world file it would be part of the world's id, so
buying a larger link would make another world, and no server needs to know it: the pacer finds the size out. The price is that `baton check` can warn
only of agencies whose cards it has. It says what the others need all the same.

**Where the load comes from.** From the command line, and by default from the entities that the world starts with. The default was once none, and a world with 10,032 entities loaded was then called empty.

**The model** is a price for each tick, crossing, command and turn (`crates/setup/src/link_load.rs`). The prices are from runs of 6 s at `f70e6cc`,
with 100,000 vehicles in 48 regions on twelve servers, 30 ms apart, and one watcher. Each run adds one kind of load.

| MB/s | between servers | to clients | from clients |
| --- | --- | --- | --- |
| nothing moves | 1.16 | 0.24 | 0.00 |
| 20,000 turns a second | 1.33 | 0.55 | 0.00 |
| 3,830 crossings a second | 2.91 | 0.59 | 0.00 |
| 5,000 commands a second, whose client watches too | 1.66 | 0.80 | 0.70 |
| nothing moves, with groups of seven on 14 servers | 3.88 | 0.55 | 0.00 |

It was then held against `field.toml`, which is four times as large and has 5.2 watchers for each region:

| | between servers | to clients | from clients | busiest agency, Mbit/s |
| --- | --- | --- | --- | --- |
| the model | 13.0 | 22.4 | 2.8 | 28.2 |
| measured | 15.2 | 19.6 | 3.7 | 28.8 |

The model takes the load to be even over seats, and a stampede is not: in `field-stampede.toml` the agencies sent from 22 to 55 Mbit/s. The headroom
of three is a choice, and not a measured threshold. It asks 85 Mbit/s for `field.toml`, which ran on 100 with no packet dropped.

## The figures behind the advice, at format 10

### The link

Declare it when you enrol, and let `baton check` work out what your own world needs:

```sh
baton enrol ours --name fire --server a.fire.example:7400 --link-mbit-s 100
baton check ours --entities 2000000 --watchers 5
```

It prints what each agency needs, and warns of any card whose link is smaller. `--crossings-per-s` and `--commands-per-s` replace what it
would assume of so many entities, and a stampede is a matter of the first. The link is no part of the world's id, so you can change it in the card.

| in all, with groups of four | between servers | to each watcher | from clients |
| --- | --- | --- | --- |
| a tick of one region | 1,200 bytes | 250 | |
| a crossing | 460 | 90 | |
| a command | 70 | 30 | 140 |
| a [position report](../docs/reports.md), by `--reports-per-s` | 5 | 15 | 55 |
| a turn that an entity makes by itself | | 15 | |

- An agency carries the same share of that as it has of the seats. `baton check` asks for three times the mean, for headers, bursts, uneven load and catching up.
- However small the world, a link must carry 50 Mbit/s, or 100 with groups of seven. On less, a hostile agency's long lists make your regions' ticks late, and below 16 Mbit/s they can get your leaders replaced.
- If a card declares less than that, `baton assemble` lowers the three default rates in proportion, until f agencies that use all of them fill at most half of that link. A busy honest agency is then throttled sooner.
  Rates that you choose stand. If a small link was not declared, a hostile agency can keep its server behind ([known issue R30](../docs/known-issues.md)).
- Beyond the mean, a link must have 4 Mbit/s to spare for each of its servers, and `baton check` asks for that too. A server with a new disk fetches each region's whole checkpoint,
  and [its mates keep that](floods.md#halts-and-disks) for three times as long as it takes at this rate, however large it is, which leaves time for the blocks after it. Small checkpoints share the link, so a world with `keep_ticks` of under half a minute needs more: 16 MiB in that time.
- An agency with fewer servers gets fewer seats, and needs less.
- Watchers are half of all the bytes. Let one gateway follow a region for all of an agency's users.
- The link must carry as much up as down. A line that is sold as "100 down, 20 up" is a link of 20.
- Keep other heavy traffic off it, or have the router give Baton its share. Baton's bulk [gives way](traffic.md) to anything that fills the queue.
- The round trip to other agencies decides how long a handoff takes, and no size of link makes up for it. Aim for 30 ms or less.
- Groups of seven need about three times as much between servers.

### The disk

Every vote waits for a sync, so buy for the time that one takes and not for size: an SSD that syncs in 2 ms or less, and keeps what it has synced when
its power fails. A network volume rarely does. During the stampede a server wrote 1.8 MB/s on average, and the busiest 9. Steady writing
at that mean is 0.16 TB a day, so check how much the SSD is made to bear.

With [a second store](../docs/operating.md#the-counter) a vote waits for two syncs in turn, so both together should take 2 ms or less. With syncs of 2 ms each, four servers on one busy machine
committed at most 77 to 93 blocks a second at `--tick-hz 1000`, and 142 to 197 without it.

A server keeps up to 1 GiB of [history for recorders](../docs/operating.md#a-recorder-that-is-behind). That is ten minutes at the rate above, and 50 minutes of a town of 100,000 in 24 regions.
A start reads all of it, which takes [up to 7 s of CPU for each GiB](history-budget.md).

### The machines

One thread does most of a server's work, so fast cores are worth more than many. Allow a core and 2 GB for each server, and twice the cores where a
stampede may pass: on a busy machine the hardest hit server took 0.7 cores and 280 MB. Do not share those cores with other work, since a leader
that is kept waiting makes ticks late. All of an agency's servers may be on one machine, because no group has two of them. Keep its clock set by NTP.

### Recordings

| the world | disk, for an hour | [recorders](../docs/recordings.md#several-recorders-and-gaps), each with two cores and 1 GB | their link | to audit eight hours on 16 cores |
| --- | --- | --- | --- | --- |
| `scenarios/field.toml` | 17 GB | 1 | 50 Mbit/s | 9 minutes, and 2 GB |
| the whole exercise (extrapolated) | 340 GB | 8 | 1 Gbit/s | 3 hours, and 32 GB |

The disk and the audit are [measured](figures-of-older-code.md#recordings). The link is worked out: a recorder is a watcher of its regions, and also fetches about 30 bytes for each entity each minute.
