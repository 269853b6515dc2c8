# Lanes: reading on more than one thread

**Problem.** One `Session`, on one thread and behind one mutex, verified every block and checkpoint of a gateway and sent every command.
On 256 regions with 2.5 million moving entities, a cold search kept that thread 0.94 busy for 28 s, and single commands beside it had a p99 of 1.2 s.

All figures are from `python -m lab.readers.whole`, with the gateway on 8 cores of a shared machine and its files in `/dev/shm`.

## What the thread does

A profile of a gateway that only feeds, at 20,750 reports and 8,250 commands a second, as shares of that thread's 0.39 cores:

| signatures | unpacking, hashing, TLS | feeds | reports | commands | allocating and copying | waking callers |
| --- | --- | --- | --- | --- | --- | --- |
| 3% | 12% | 6% | 17% | 14% | 16% | 14% |

I had expected signatures to lead. They do not, since one certificate covers all the siblings of a group. With 200 groups in place of three they would take about half a core.

## Options

| option | reading | a command waits for | verdict |
| --- | --- | --- | --- |
| a pool of stateless verifiers before one session | unpacking has a memory for each connection, and a session drops unwanted blocks unchecked, which a pool cannot know to do | old blocks, in the same socket and the same session's queue | not built. It takes at most 15% off the writer, and isolates nothing |
| whole sessions, each with some groups | scales | loads in its own shard | not built. A command follows its entity across groups, reports and commands for one entity keep their order, and "now" spans all groups |
| whole sessions, each with some entities | each would read every region | the same | not built. Servers pay mostly for each list, and there would be several for each region and tick |
| **one session that writes, and lanes that only read** | scales | nothing that is read | chosen |

A lane is a plain `Session`, so the simulator has nothing new to run. `Client::subscribe` and `Client::checkpoint` go to the region's lane.
Lanes take equal runs of regions, in the order of their groups. A group that is cut in two costs one more check of each certificate.

## What sessions must tell each other

- **Amendments and closings, both ways.** Otherwise a lane would believe retired keys that the main session knows better than, or hand over a block that names an agency which the caller's world lacks.
  They cannot share one `World`: a session sizes its tables by the edition, which would change under it.
- **The newest tick that was handed over,** since "now" is never before it. That is an atomic, so a lane takes the main session's lock only when rosters change.

## What it costs

- One more link to each server for each lane that reads from it. A server takes 256 links of an agency.
- A region that is both read and commanded sends its summaries as well as its blocks.
- A reader's blocks no longer keep the commander's places up to date, as in a gateway that only feeds.
- Different sessions get a region's summaries and its blocks, so colluders could answer commands on one branch and show the mirror another. One session could not be split so.
  Each lane therefore takes the main session's lock four times a second, and compares the newest height that both have of each region.

## Figures

A cold search by name on 256 regions and 2.5 million moving entities, which loads them all. The two took turns, lanes first, so each run had more old blocks than the last.
Neither loaded old blocks in runs. Single commands were timed meanwhile, and through an idle gateway.

| | seconds | commands' p99, ms | the same, through the idle gateway |
| --- | --- | --- | --- |
| one thread | 10, 19, 30 | 128, 654, 822 | 78, 82, 83 |
| four lanes | 6, 8, 11 | 81, 84, 97 | 90, 77, 85 |

## Left

- The writer is still one thread. Its time goes to keeping books for each entity, so the cure is in those books, and not in threads.
- Recorders and the lab's drivers run a `Session` themselves, and gain nothing. They scale by being more.
