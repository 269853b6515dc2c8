# Lithgow: a real town, through the gateways, with a liar and a split

The drills' crowds are made up, and their clients are our own. This is the other kind of trial: Lithgow's roads, its 10,000
synthetic residents and the modelled fire of October 2013 (agentsoz/ees at 9abd21f), played by Python through four gateways.

```sh
python python/examples/evacuate.py lithgow/ --drill --keep out     # or: BATON_TOWN=lithgow/ pytest tests/test_evacuation.py
```

That is two hours of the fire at 60 times life, on 24 regions cut by population and 8 servers of 4 agencies. For the fire's
120 s both of aviation's servers equivocate, duplicate, erase, forge and mislead at once, so every group has a liar. From 54 s
to 64 s, servers 0-3 are cut off from 4-7. Some 7,400 are then on the road, on routes of about 320 waypoints.

## Figures

At c2b3da6, in a debug build, on 32 cores with a load average of about 100 from other work. The counts are the result. The times
say what a starved machine does to the world, and are no measure of its speed.

| | with `--drill` | the whole fire, no faults: `--speed-up 120 --hours 9.3` |
| --- | --- | --- |
| ticks at which the watch showed all 10,000, once each | 3,486 of 3,486 | 6,019 of 6,019 |
| entities spawned, and found at the end | 12,195, 12,195 | 14,980, 14,980 |
| at the refuge; stayed at home; cut off by the fire | 7,650; 2,349; 1 | 7,657; 2,343; 0 |
| took one of 115 buses; their handoffs aboard | 387; 2,715 | 388; 2,727 |
| most residents held at borders at once | 1,778 | 1,063 |
| the audit, live and again from the recording | passed: 3,583 ticks, no violation | not run |
| commands acknowledged, and applied in the recording | 20,903, 20,903 | |
| handoffs done; refused; left open | 52,024; 0; 0 | |
| the liars' acts; who was proven to lie | 153,750; servers 0 and 4, and nobody else | |
| handoff p50, p99 (the split lasts 10 s) | 83 ms, 9.2 s | |
| tick lag p50, p99; healing of the split | 10 ms, 1.3 s; 1.0 s | |
| leader changes | 115 | |
| servers' cores, memory, network, disk | 0.81, 968 MB, 34 MB/s, 47 MB/s | |

In 99 of the drill's ticks the watch named some region as stale, and its residents were counted as last known. It is the audit
that fixes every owner at those ticks. An earlier run, on older servers, gave the same outcome for the residents and passed too.
A third was lost when the machine's disk filled: a run needs about 3.5 GB, of which the recording is 285 MB.

Not explained: the 115 leader changes, the tick lag's tail, and the residents held with no fault. The load may account for all
three; the run should be repeated on a quiet machine. Nor have we looked into why the servers write so much.

### Again, at 67463ae

The same drill in a release build, with a load average that fell from 90 to 45. Both audits passed, over 3,584 ticks, and proved
servers 0 and 4 liars and nobody else. The watch showed all 10,000 at 3,478 of 3,478 ticks, with no region stale. The residents'
outcomes, the 12,195 entities and the 20,903 commands, acknowledged and applied, were as above.

| | |
| --- | --- |
| handoffs done; refused; left open | 52,041; 0; 0 |
| most residents held at borders at once | 1,807 |
| the liars' acts | 163,951 |
| handoff p50, p99 | 66 ms, 9.3 s |
| tick lag p50, p99; healing of the split | 6 ms, 217 ms; 1.1 s |
| leader changes | 74 |
| servers' cores, memory, network, disk | 0.92, 903 MB, 32 MB/s, 47 MB/s |

## How gateways get a drilled world

Liars must stay out of `baton serve`, and a scenario's own `[world]` is rows and columns, with agencies that have no names.
So `baton run --world` adopts a world made by `enrol` and `assemble`, and stands in for `baton up`. The example's set-up is the
same with and without faults, and the gateways cannot tell. Teaching scenarios to cut a map would have made a second way to set up.

The price is that the drill does not see what guests send, so its audit is passive: it cannot call a command lost or forged.
The test makes up for some of that by holding the count of acknowledgements against the count of commands in the recording.

## What it found

- A liar that told two lies at once panicked: one had shortened a certificate that the other then indexed. The drill reported it
  as a run that could not be checked, which is right, since a dead liar is only a crash.
- A refused boarding said only to "check who is aboard what". It now says what boarding takes.

## The example's shape

One loop follows a watch tick by tick, calls the roll, and asks each agency for its orders, which go out on other threads. The
exercise's clock is the watch's tick. So a command that waits out a split delays no other, and if Python falls behind, its orders
are late and never wrong. Routes come from one backward Dijkstra for each refuge and ten minutes of road closures: all 10,000
took 2 s, after 6 s to read the files and crop the network, which is 400 km wide, to the roads that anyone needs.
