# Imitating links of finite size

On one machine the evacuation looked healthy, and on real links of 100 Mbit/s its p99 handoff was 23 s. Nothing in the lab could show that.

## Choices

- **Real packets.** In a prototype, a relay of bytes on loopback ranked designs wrongly by up to ten times: it has no loss, and TCP never meets its queue.
  So each agency is a network namespace with one TUN device. The kernel's own `netem` would do the same for less CPU, but not every kernel has it.
- **Namespaces without names,** held only by open files. Nothing is left after `kill -9`, and all runs can use the same addresses.
- **A throttled link keeps its buffer in bytes,** as a router does. That is the harsher reading: 100 ms at 100 Mbit/s are 5 s at 2.
- **Slow syncs by a preloaded library.** The drill's wrapper could have slowed its `Disk`, but then no server of these scenarios would be `baton serve`.
  Trapping the call with seccomp would either add the delay to the real sync's time, or move the sync's CPU out of the server. Neither was built.
- **A delay alone stays inside the servers' wrapper,** since it needs no rights, and guests must reach those servers on loopback.
- **Who dialled** tells servers from clients in `cost.net`, by the socket's owner, or between machines by address. Nothing assumes one connection to a peer.
- **"Reached the border" comes from the motion** in a release, and never from a region's word about the future. So no design can lower `handoff_ms` by more than a tick.

## Being on time

The wrong guess was that a packet costs a few microseconds. On a virtual machine whose cores were all busy it cost about 25, a fifth of that in waking the reader.
So the imitation times itself, and the report has `links.late_ms`. These are `field.toml` at 1,000 Mbit/s before packing, at 105,000 to 145,000 packets a second, with a load average over 120:

| threads | late by, at p99 |
| --- | --- |
| five, at the servers' own priority, with one delivering all the clients' packets | 11,886 ms |
| seven, above the servers, each delivering its own agencies' packets to the clients | 14.4 ms |
| thirteen, one for each site, resting 250 µs and not 150 | 7.7 ms |

After packing, `field.toml` has 64,000 packets a second, and the links were late by 2.4 ms at p99 under the same load. They poll, which spares the servers
the cost of waking them, but takes cores of its own: about six in all while the baseline overran its links. Five runs at once were late by 51 ms. Merging packets as a network card does
would save some of that, and was not tried.

## Does it give the same picture?

One run each, on a loaded machine, beside one on twelve real machines with large packets. All are 30 ms apart, with remote clients.

| | link, Mbit/s | p99 handoff, real | imitated | leader changes, real | imitated | links late by, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| evacuation, baseline | none, and 1,000 | 185 ms | 245 ms | 0 | 16 in 15 s | 7.7 ms |
| | 100 | 23 s | 50 s | 428 | 141 in 20 s | 54 ms |
| stampede, baseline | 300 | 13 s | 3.1 s | 62 | 73 | 15 ms |
| small, baseline | 100 | 190 ms | 199 ms | 9 | 0 in 20 s | 3.5 ms |
| siege, baseline | 100 | 9.9 s | 0.58 s | 80 | 28 | 6.5 ms |
| field, after packing | 100 | 103 ms | 109 ms | 37 | 0 in 12 s | 2.4 ms |

What fits its links agrees, and what does not fit collapses in both. But the stampede and the siege are much milder here, and **why is not known**. A buffer ten times
as large does not explain it: the siege then had 0.68 s. The imitated runs are `field-stampede.toml` and `field-siege.toml`, which also have slow syncs, and a stampede that is `apart`.

## In the simulator

The transport is not simulated, so a simulated link does what the transport promises: votes first, connections in turn, and nothing dropped. The links are drawn
after all else, so three seeds in five still have none. The first version moved a full link on only every 10 ms, which is a third of a leader's credit. Seed 354 failed with that, and passes with steps of 1 ms.

With links from 16 Mbit/s in every plot, 2 of 1,500 seeds failed, 834 and 933, both sieges: an honest leader was deposed. In 834 the attacker gives a list of 256 KiB to the leader alone. Its six mates all ask for it, which takes half a second on
its link of 24 Mbit/s, and they allow an eighth of a second. Seed 933 passed once leaders were judged against their mates. 834 did not: a mate assumes 16 Mbit/s *for each* mate.

We first kept links that small out of calm and besieged worlds, which eased the test and left the weakness. Now a mate allows the time for all the copies, and that floor
is gone ([`judging-leaders.md`](judging-leaders.md)). `baton check` still warns of a link on which such a list makes a tick very late.

## The judge's memory

The judging process of a long run grew by 10 MB a minute. By the sizes of its records, most of that is the drill's and not the audit's: it keeps 48 bytes for each handoff (then 40), 24 for
each command and 24 for each block, to give exact percentiles afterwards. That is 7 MB a minute in `small.toml`, and would be 76 in the evacuation. This is reckoned, not profiled, and is not mended.

## A failure on the way

With its attacks back at 15 s, the outsider's test failed once, at `d129ab1`, with a load average of 230. The attacked world stalled for 40 s, so a record that was doctored to show a stall
added no breach. Syncs took up to 2.3 s, and during the last two attacks no honest server got more than 0.05 cores. That points to a starved machine, but does not prove it.
