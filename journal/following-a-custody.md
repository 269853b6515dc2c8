# Following a custody

**The problem.** `baton custody` reads every region's blocks. For the week's 36 TB, that would be 270 core-hours for one entity.

**What was built.** With `--follow` it finds the entity in a first state, or waits for its birth in the region that gave its id. It reads that region until it or its vehicle is released, then the neighbour until the verdict, and so on.
Each stay is one chain of hashes, so only the blocks that it acts on, and the last, need their certificates checked. Eight chunks are unpacked at once.

An hour of `small.toml` with no commands, made by the example `long_recording`: 1.6 GB in three groups. Each was run once, in turn, on 8 cores of a very busy machine. The outputs were the same, byte for byte.

| | every region: seconds, and of CPU | followed |
| --- | --- | --- |
| a person with 7 owners | 27.9, 56 | 1.6, 5.0 |
| a person with 3 | 24.2, 54 | 1.7, 4.3 |
| a car with 48 | 23.2, 52 | 1.7, 4.6 |
| an id that was never issued | 21.2, 45 | 22.5, 52 |

**The aim of 1 s is missed.** A chunk holds a whole group's blocks, so a follower unpacks a third of this recording to read a 24th. That was not profiled.
Checkpoints cannot stand in for the blocks between them, since a loan that is made and recalled leaves no trace in the next.

**Why it is not the default.** A follower never sees a region that claims the entity with no release, and the whole search reports that as broken. It still names the true owners, but tests hold `custody` to the stricter answer.
With an audit whose verdicts are kept, following could be the default for the hours that have passed it.

**It falls back on the whole search** for an entity that is in no first state and is not born in its id's region, which covers most that have keys. So it does if the trail leaves what is recorded,
or if the recording has a reconfiguration that the reader did not know. It also still reads all of each region whose servers have changed, to rule out retired keys.

**Not built.** `export --entity` still replays every region. Nor is there an audit by the hour. The trap there is the seam: each hour must be replayed up to the checkpoints from which the next begins,
and a verdict must name the hashes of the blocks that it covers, or a part could be swapped under it.

**Tests.** Three that check custodies now also compare the followed one with them, for every entity. None was loosened.
