# A region's tick is cache misses

**The problem.** The first version took about 1 µs for each change, and `perf` put nearly half of that
in three functions that only fetch a record or append to a spoke of the wheel.

All figures are from `cargo run --release -p baton-region --example ticks`, on a shared, busy machine
(load 4 to 34). Each comparison is of runs made side by side or one straight after the other.

| change | before | after |
| --- | --- | --- |
| Read the due records in one tight loop, file hints in another, and align records to cache lines. Mean tick of 10,000 entities, three pairs | 38, 48, 53 µs | 32, 32, 32 µs |
| The same, for a region of 900,000 (minutes apart) | 5.3 ms | 1.9 ms |
| Read ahead 64 records at a time, not a whole tick's. Tick of 900,000 while a checkpoint shares its pages, two pairs | 10.6, 12.3 ms | 5.4, 6.4 ms |
| Box the patches of a shared page. The same tick, two pairs. **No gain; not kept** | 10.4, 11.5 ms | 11.6, 9.9 ms |

The wrong guess was that ticks during a checkpoint were slow because they allocate. The profile showed
misses on records that had been read ahead, it seems too early to be still in the cache.

**Choices made by arithmetic, and not measured against the alternative.**

- Copy-on-write pages would copy nearly everything: at 0.5% changing, a page of 128 records is written
  in 47% of ticks. So a shared page takes single records as patches.
- One hash table from id to slot would rehash 450,000 entries in one tick of a stampede, and 256 equal
  tables would all double within a few ticks. So the 256 take unequal shares.

**Where it stands.**

| | |
| --- | --- |
| an empty tick | 1.0 µs |
| memory, regions of 10,000 with 16 bytes of attributes and no marks | 152 bytes an entity, of which the record is 128 |
| the tick that takes a checkpoint of 900,000 | 4 to 6 ms, against 2 ms |
| encoding it (67 MB), on another thread | 140 to 400 ms |
| a stampede of 3,000 a tick, ids in scattered order: source | mean 5.8 ms a tick, worst 13 ms |
| the same: destination, growing to 720,000 | mean 4.3 ms a tick, worst 8 ms |

The tuning did not help the stampede, whose largest cost is misses in the id index.
