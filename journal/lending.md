# Telling an honest heavy agency from a hostile one

**The problem.** The [quotas on work](work-quotas.md) were one rate for each agency in each region. They held the siege off, and stopped ordinary use as well.
A review ran `shelter.toml`, one town with its desk and a closed road, on under one core: three quarters of the commands were never answered, and the p99 handoff was 40 s.
It also tried larger constants. At 2 MB/s the shelter still took 3.2 s, and the siege wrote 45 MB/s where 12 are allowed.

There were three separate causes: retries at a closure, the quota of records, and the rate itself.

All runs below are of optimised debug builds on a heavily loaded machine, once each. Bytes and counts can be trusted, and times only roughly.

## A closure

Each refused entity asked again every second, at the price of a crossing, from the budget that moves all its agency's entities.

- **The destination could announce its closures,** and the source hold entities without asking. That covers neither `Full` nor the refusals of other `Rules`, and was not built.
- **One probe could open the whole queue.** But a full region that has room for one would then be sent all of them, again and again. Not built either.
- **Each acceptance lets 16 more go** (`2e063e0`), and the first of each queue probes four times a second. It needs no new state, since the queues follow from the entities' records.

Retries come last in a tick, and stop while the agency still has budget for its other entities. A first version did that for probes too, which would have starved the queue of an agency that is always busy.
In `shelter.toml` 17,855 waiting cars cross within 1.40 s of the reopening, and the whole run has 23,731 refusals.

## Records

A command to an entity whose dedup counter had expired took a record, so by arithmetic a desk that commands a large town would use up its records in about a minute.
An entity's first two counters are now free, since `entities_max` bounds them (`e459c4a`). That commit also raised the records and the bytes held, for a town of 300,000.

## The rate: two designs

**A. The rate follows the population** (`54c36b0`, removed in `05bee0b`). An agency gets a region's rates once more for each 8,192 entities that it has there. It is six lines.

**B. One allowance for each patch** (`05bee0b`). The regions that have the same servers lend one allowance to whichever of the agency's budgets run low.
They add up their claims through their streams, so it is replicated state and no leader has a say. [`region.md`](../lab/spec/region.md#lending) has the rules.

No run has a `quotas` key. The two builds are some commits apart, and B's releases an entity one tick ahead, so compare `transfer_ms` for B. Neither packs what it sends.
B's plain `bloat` wrote to a real disk, and the other runs to memory.

| | A: population | B: patch |
| --- | --- | --- |
| `shelter.toml`: p99 crossing, p99 command | 73 ms, 77 ms | 62 ms, 72 ms |
| a fleet: p99 crossing, p99 command | **1,403 ms, 3,341 ms** | 54 ms, 67 ms |
| ... and its crossings a second | 1,600 | 3,852 |
| `bloat`: network, worst honest server | **40 MB/s**, 0.32 cores | 76 MB/s, 0.43 cores |
| `bloat` by a large agency: network, worst honest server | 219 MB/s, 0.75 cores | **145 MB/s**, 0.45 cores |
| ... and the longest stall | 1,017 ms | 135 ms |

The fleet is 3,000 vehicles of one agency that patrol 10 m over one border, with 4,000 commands a second, in the shelter's world. `bloat` is `siege.toml` with only that fault, for 15 s of 22.
The large agency is the same attacker when it commands a million residents, spread evenly.

A does better against a newcomer's attack, since that has few entities. But it judges by the wrong thing. Few entities that are busy are honest too, and an attacker can get entities:
by arithmetic a full region gives it 15 MB/s, in every region. B asks only what the agency costs the servers, whatever it does and wherever. So B stays.

Three more were thought through, and not built.

- **Each leader admits by its own server's meter.** A lying leader could then starve a heavy agency, and its mates could not tell, since they host other regions.
- **Sharing with the eight neighbours only.** An attacker takes every other region, and gets two or three allowances on each server.
- **One bucket for the patch, with each draw reported afterwards.** All regions draw before they hear of each other, so a greedy agency's load would come in spikes.

## What went wrong with B

It first filled the links of `field-siege.toml`. With only `bloat`, the p99 handoff was 13.7 s, and clients were sent 59 of the 81 MB/s.
The guess had been that packing alone would mend that. But packing shrinks numbers and not attributes, and `bloat` is nearly all attributes.
So bytes beyond 256 for each item now cost double (`9fb4bfc`), which leaves an ordinary town its whole allowance.

| `bloat` alone | before | with packed links, the border's window, paced links and double prices |
| --- | --- | --- |
| on 100 Mbit/s: network | 81 MB/s | 29 MB/s |
| ... p99 handoff, longest stall | 13,717 ms, 4,456 ms | 417 ms, 186 ms |
| on loopback: worst honest server's disk, cores | 11.7 MB/s, 0.43 | 7.0 MB/s, 0.25 |

On that build all the bounds of `shelter.toml`, `siege.toml` and `backlog.toml` were met. The last is throttled for about 30 ticks of each agency's regions, and no command
takes more than 1.3 s longer than the power cut. `field-siege.toml` missed two: a p99 handoff of 280 ms against 200, and a stall under `wedge` of 519 ms against 500.
In that run the imitation of the links said that the machine was too busy to trust its times.

In most seconds of `bloat` the p99 is 110 to 190 ms. It passes 400 in the first two, when the agency spends what it had saved, and again about every ten. The latter may be slow watchers catching up, which was not proven.
A smaller allowance does not remove the first: with 4 MiB and half the rates it was 474 ms, and with nothing lent 365.

## Failures of tests

- The drill's test of `bloat` bounds it by the regions' own rates, and failed once there was lending. It now runs unchanged with nothing lent, and a new test bounds what is lent.
- The outsider broke L3 once, at `0a19154`: 57 commands of its besieged world were not answered while the lies lasted. Nobody was throttled there. Its regions were up to 55 s behind,
  and it reported that a thread had waited for a core all the time. It was not run again. Every other promise held, and every doctored record was caught.

## What is left

- Savings are still each region's own, so an agency that holds many entities everywhere can cause a stampede in all of them at once. That is most of B's 145 MB/s above.
- A server in several patches gives an allowance in each.
- The quotas of a running world cannot be raised.
