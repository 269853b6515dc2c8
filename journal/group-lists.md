# One list of commands for each group

**The problem.** A client makes a list for each agency, region and tick, and in `evacuation-x4` nearly every list has one command. [An estimate](group-cost.md#what-lost) put one list for each group at up to 8% of a server.

**Where it stands. It is not built into the product.** Only the list itself is written: `GroupCommands`, with its packing and its check. No frame, mempool or block holds it, so no stored byte has changed.

## What the seals already give

An agency already signs once for each group and tick, and a server checks that signature once. A group's list would save no signature at either end. It would save what each list costs besides.

These are single profiles, with `perf` on a busy Xeon at `32dec955`. The calm run is a quarter of `evacuation-x4` with 300,000 entities and no watchers, and had a p99 command of 86 ms.
The late one is four of those on 16 cores, where commands took seconds and some had no answer.

| share of a calm server | % | would a group's list save it? |
| --- | --- | --- |
| checking the commands' signatures | 5.8 | no |
| unpacking lists and their paths | 1.8 | most |
| pooling them, and dropping them at the commit | 2.0 | most |
| outlines, assembly, the watch for censorship, and the log's inputs, which batches share | about 3.5 | the lists' part |
| executing the commands | 2.2 | no |

A group's list would stand for about seven. So by our estimate it saves **4 to 5% of a server.**

| share of a lab's commander | calm | late |
| --- | --- | --- |
| checking certificates | 12 | 18 |
| unpacking blocks, and reading their notices | 13 | 17 |
| issuing commands, reviewing queues and filling lists | 14 | 28 |
| signing | 7 | under 1 |
| the lists' trees and packing | 2 | about 1 |
| the lab's own: drawing the traffic | 3 | 11 |
| the lab's own: recording each offer, mostly waking the audit | 10 | 4 |

So a group's list would save a client about 2%, and **cannot mend the p99 command.** A late client sends less often, and hardly signs at all.

## What is written

| change | expected | how far it has been checked |
| --- | --- | --- |
| The lab draws its traffic once, and its audit is not woken for each entry. The offers are the same. This makes the lab cheaper, and not the product | 10 to 15% of a commander | In one calm pair, both audited, the clients took 0.51 cores against 0.57. The late case has not been timed |
| A client checks the certificates of up to 16 frames as one batch (`session/certificates.rs`) | 7% of a late client | It passes clippy. No test has been run with it, its own included, and it has not been timed |
| `GroupCommands`, its tests, and the example `group_lists`, which times both kinds of list from signing to checking | nothing yet | The protocol's tests pass |

The example gave these medians in one run of the `dev` profile, with warm caches on a busy machine. Each is for one agency, group and tick, first with a list for each region and then with one for the group.

| regions, and commands for each | sign and pack, µs | unpack and check, µs | bytes |
| --- | --- | --- | --- |
| 1, 1 | 18.4; 18.7 | 41.2; 41.1 | 92; 91 |
| 7, 1, as in `evacuation-x4` | 22.8; 20.6 | 44.8; 42.5 | 144; 136 |
| 21, 1 | 31.1; 22.7 | 55.3; 45.7 | 265; 236 |
| 21, 8 | 47.3; 38.5 | 75.3; 63.5 | 1,179; 1,154 |

The one signature is most of each figure.

## What is left

1. Run the client's tests and the lab's, and time the first two changes, each by itself, in turn with main.
2. Give a group's block the lists, named once in its outline. Each region's inputs then name a list by that hash, and take `part(region)`. Old blocks keep `Hashed<Commands>`, by `plays_format11()`.
3. Move the pool, forwarding and the watch for censorship from each replica to its crew, and the client's window from each region to each group.
4. Decide what happens when one region's quota has no room for its part. If a block takes a list whole, one busy region holds up its agency's commands in twenty others. If it takes parts, each part needs its own record again, and most of the saving goes.
5. Let a region that is read alone, or that leaves its siblings, prove its inputs without theirs.

## Not built

- **Only the leader checks a list that came straight from its agency.** The link has proven the sender already, so a follower needs the signature only to forward the list or to blame a leader. That would save three quarters of the 5.8%, with no change of format. It needs an argument for a changed key and for a new leader, and the lab's commanders send several agencies' lists on one link.
- **One signature for all groups.** It would save most of a calm client's 7%, but add about four hashes to each agency's part of each frame.
