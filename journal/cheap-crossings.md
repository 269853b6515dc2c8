# What a crossing costs a region

A crowd's batch is executed four times in series: by the leader and a follower, at the source and at the destination. At 200,000 a second that was 60 ms of each crossing's path, and 40% of a source's thread.

None of these changes alters a result. `cargo run --release -p baton-region --example ticks -- stampede jam` times them, and prints the hash that shows it.

## The roofline

This is an estimate, for a person with 16 bytes of attributes among 720,000. A line of memory that is prefetched with others costs about 35 ns on this virtual machine, since it misses the TLB too.

| ns | source | destination |
| --- | --- | --- |
| lines at random: the record, its tick of arrival, the index | 5 lines, 175 | 2 lines and 2 more when it stops, 140 |
| encoding and hashing the batch, events and notices, at about 0.7 ns a byte | 160 bytes, 110 | 150 bytes, 105 |
| a new page for each 32 records | | 70 |
| **in all** | **285** | **315** |

## What was changed

- **Open crossings** were a B-tree, and are a hash table. That also serves calm regions, where the tree was 1.3% of a server.
- **Departures** were a B-tree of every crossing in the last 30 to 60 s. They are now a chain of small hash tables, so the one that is written stays in the cache, and none is ever moved.
- **An entity that is due only because it leaves** was listed for another wake and then released, which left a stale hint. It is now listed only if there is no room.
- **Prefetching:** held entities, a run ahead of their release; a table's records, before it grows; a batch's releases, 16 ahead.
- **A batch's list** begins as long as the last one.
- **A settlement** no longer counts a reference to its batch. That locked instruction was 130 ns, since it waited for every write before it. Some of that wait has probably only moved.

They were timed together, and not one by one. These are ns for each crossing, on a busy Xeon with thin LTO, without the last change. `jam` offers four times what the border lets through, so nearly all are held.

| | before, two runs | after, five runs |
| --- | --- | --- |
| source | 1,868, 2,015 | 939 to 1,353 |
| destination | 1,020, 1,021 | 768 to 1,067 |
| source, in a jam | 3,303, 3,545 | 2,190 to 2,732 |

So the source is about 3.5 times its roofline, and the destination 2.7. The profile's largest parts are now cache misses and writes that wait for them.

## Wrong guesses

- **Page faults** were 15% of the benchmark's profile. But 70% of them were its checkpoints, which a server encodes on another thread, and 20% the destination's new pages. `MIMALLOC_PURGE_DELAY=-1` and huge pages changed nothing that could be told from the noise.
- **Prefetching the releases** did not remove the stalls that it was meant for. Those were waits for earlier writes.

## Holding is not free

A held entity still costs a second wake, a place in a queue, a `Waiting` event and a second look at its record: about 1.2 µs, where it was 1.4. It pays that once, however long it waits.

To make it free, a held entity must stay `Free` with its motion outside the region, in its spoke of the wheel, behind a cursor for each agency. Then no event says that it is held.
Every reader would have to work that out from its motion: the mirror, watches, exports, the audit's check for strays, and the lab's count of open handoffs. A command would first have to give it its status. Users would also lose the `waiting` event. That was not built.
