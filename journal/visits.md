# Visits: writing to many regions without reading them all

## The problem

At the full size, `cinderline-field` applied 20,000 of a million reports a second, and 96% failed. The same feeds had worked on 208 regions.

To write to a region is to read it: its blocks date each list, hold the answers, and prove a miss ([one copy](one-copy.md)). A client went on reading for 100 ticks after each write, with previews, and with races between replicas.
[A key's home](keys.md) may be any region. So a feeder with 15,000 new keys subscribed to all 4,096, which is 82,000 summaries a second on one thread. It fell behind, its keys' next steps came late, and each renewed a subscription.
To a client that is behind every region also looks stalled, so it sought its entities in the whole world.

**A wrong guess.** Three feeders on 4,096 regions did not show it. Each had a core, and got through its first seconds. The collapse needs a client that is short of CPU while it registers, and then it lasts.

## The options

| option | |
| --- | --- |
| Shorten the 100 ticks | A client would still open every region at once, and be behind before the first answer |
| Homes near the entity | A key's home must follow from the key alone |
| Servers send only the blocks that hold the client's answers, and it reads the rest only to prove a miss | Not built. It would bring two blocks for a visit, and not one for each tick of a round trip. But it needs a second way to date a list, and saves nothing where a client writes in every tick |
| **Go round the regions, 512 at a time, and read each only until it has answered** | Chosen. No message changed, and a copy still ends only by its region's blocks, all of which are read while it is outstanding |

- A visit asks for no previews and starts no race. A silent replica is found by the usual inquiry.
- The round takes siblings together, and each client begins it elsewhere. The more rows wait, the more share a visit, so more load does not add reading.
- A region that has stalled gives up its place. Rows that wait for their turn count as getting on.
- A client stays with the regions of its entities, up to 1,024. It visits the rest, and so misses their releases. An entity that has gone is therefore first looked for where its last report leads.
- A client with unread frames starts no search for a stall, as was so for commands.

A world of up to 512 regions is written to as before.

## The figures

Both worlds have 64 by 64 regions on 48 servers, 30 ms apart, on 16 cores that other work shared. These are single runs, and the servers' own lag differed between them, so only large differences count. All passed their audits. The changes were not timed apart.

Nine feeders, each with 10,000 cars in 196 regions and a report a second, after 15 s of warm-up:

| | applied a second, of 90,000 | failed | report, p50/p99 in s | MB/s to clients | tick lag, p50 in ms |
| --- | --- | --- | --- | --- | --- |
| before | 48,900 | 120,000 | 1.8/42 | 68 | 425 |
| homes are visited | 69,800 | 0 | 1.6/11 | 29 | 657 |
| the same, for 5 s and not 12 | 90,000 | 0 | 0.5/0.9 | 19 | 180 |

One feeder with 40,000 cars all over the map, after 20 s:

| | applied a second, of 40,000 | failed | report, p50/p99 in s | MB/s to clients | tick lag, p50 in ms |
| --- | --- | --- | --- | --- | --- |
| only homes are visited | 13,500 | 0 | 4.0/41 | 22 | 150 |
| any region may be | 16,200 | 0 | 2.7/13 | 14 | 274 |

At the full size, with only homes visited, 860,000 a second were applied and 7% failed, with a median of 0.5 s. Every command was answered. The host of one driver took up to 45% of its time in that run.

The bytes include the lab's observers, which read every block.

**What failed.** Looking for a lost entity where its *new* report is still left searches, since near a border that report may lie behind the entity.

## What stands in the way

- **A visit takes about twice the tick lag,** once for a block to date the list and once for the answer. New keys need two rounds of 4,096 regions, which is 16 such waits. A fleet in over 1,024 regions is reported once in a round, and its other reports are superseded.
- **Commands** still keep every region that they go to, and **a census** reads the whole world.
- `World::region_at` scans all regions, which was 5% of a feeder at the full size.
- After a long stall, a key that is being sought waits for its search, though its region is back.
- A key has one row under way, so one that is reported more often than a report takes has the rest superseded.

No test changed. Half of the simulator's clients now visit one or two regions at a time.
