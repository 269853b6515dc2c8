# Replay

## The problem

An exercise is run for the sake of its review, and the map could not play a recording. The [mirror](mirror.md) already took its blocks from a `Source`, and [recordings](recordings-in-parts.md) could seek.
What was left was to say what "now" is when there are no servers, and when two viewers disagree.

## Options

Only the chosen ones were built. The others were ruled out on paper.

| who has the time | |
| --- | --- |
| One clock for the gateway, which the control token sets | The least code, since every route would go on asking for "now". But one viewer's jump would move everybody's map. |
| A session for each viewer | It needs ids, expiry and a bound, and a GIS cannot open one. |
| **Each request** | Chosen. The map keeps its own playhead, and a watch or a TAK stream gets one when it begins. The gateway keeps only caches. |

| who has the entities | |
| --- | --- |
| The audit's `Timeline` | It would be a second way to answer each route, without the indexes, and it always replays a region's neighbours too. |
| Pretend servers behind a real client | Nothing in the gateway would change. But the client has one time, and one thread for all checking. |
| **The mirror's feeds of the past** | Chosen. Snapshots, finds and views take the same code as a live gateway's. |

A watch shares its table and its messages with a live one, but not its loop. That loop leaves a region behind after half a second, and starts anew after any failure. In a replay the first would make
a busy machine's answer stale, and the second would try a gap for ever.

## Details that mattered

- **A chunk holds a whole crew's blocks, and a feed wants one region's.** Twenty feeds would unpack each chunk, and check its signatures, twenty times. So they share a cache of chunks, and a verifier for each crew and 64 ticks.
  A cache of verified blocks by window would be simpler, but format 8 files a lagging region's blocks under later windows.
- **A feed must not be taken along across a gap.** The mirror gives a reader any feed that is a little behind, and a gap can be shorter than that. It now asks its source.
- **A copy's size is known only once it has loaded.** So many requests at once could pass the bound on entities together. Now three copies of a region load at a time.
- **An event list is a secret until it is played,** and the first day is reviewed before the second. So only the played rows are served.
- **A recording's folder is handed round.** With `--its-own-world` that would have been where the tokens are read from, so `--tokens` is then required.

## Figures

[The manual](figures-of-older-code.md#recordings) has the times. What the map draws comes within 2 s. A search of all of `field.toml` does not: it builds the whole mirror, and no function has over 6% of the profile.
An export of that tick took 5.9 s and 12.8 s of CPU on the same busy machine, and takes 1.1 s on a quiet one. The replay was not timed on a quiet one, nor on an hour of `field.toml`.

The cache of chunks first had 256 MB. I had guessed that a crew's regions read in step, but their checkpoints are staggered, so a whole minute of every crew is wanted at once.
These are three first loads of all 208 regions each. The first two rows were run alternately.

| cache | CPU, s | wall, s | peak memory, GB |
| --- | --- | --- | --- |
| 256 MB | 28.4, 25.8, 25.2 | 9.0, 8.2, 7.7 | 1.6 to 1.9 |
| 2 GB | 18.3, 16.2, 13.7 | 6.3, 5.0, 3.7 | 1.9 to 2.0 |
| **5 MB a region, up to 1 GB** | 18.2, 17.4, 16.7 | 7.8, 8.2, 7.1, beside a run of tests | 1.9 to 2.0 |

A larger world will overflow it again. Loading a few crews at a time would mend that, but would put other viewers in a queue behind a search.

## The finer rules at format 10

It has the tokens, TLS and limits of [any gateway](../docs/gateway.md), so give it another `--listen` if one is running. It checks each block against your world file, and believes
[as much of another's recording](../docs/recordings.md#a-recording-from-someone-else) as `export` does. It takes `--with` and `--its-own-world` too. The latter needs `--tokens`, as does a folder with no agency's key.
It serves what had been recorded when it started. Commands, reports and changes of the clock are refused as `forbidden`.

- **Trails** show the last minute that was played, and begin anew after a jump. Aircraft, vehicles and people get them in that order, if all of a kind fit in 3,000. The selected entity always has one.
- **The event list** is the one that `--event-list` names, with the times from your agency's [journal](../docs/injects.md#exactly-once). Rows and notes whose time had not come by the recording's end are not served.
- **A gap** is red on the slider, and the header names it. Its regions are hatched and empty. Play jumps over a gap that all regions have.

| route | in a replay |
| --- | --- |
| `world` | has `recording`: its first and last tick, its `gaps`, and the regions that are `unrecorded`. It lists the last members. An entity's `owners` are those of its tick |
| `watch` | plays at `speed`, from 0.1 to 10. It ends with `out_of_range` at a gap, and at the end, where Python's just stops |
| `cot?follow=true`, `--cot` | plays at `speed` too, with the present wall time, so that TAK shows it. For `--cot`, put `at` and `speed` in `--cot-filter`: all its clients share that clock |
| `entities/ID` | loads every region, unless the entity is in one that is loaded already. Handoffs go back about two minutes, and `baton custody` has the rest |
| `status`, `regions.geojson` | has each region's `entities` and `closed`, and all the evidence, whatever its time. Leaders, lag, votes, held borders and quotas are left empty. A region that lacks the tick is `unreachable` |
| `status`, `density` | of over 16 regions, counts those that are not loaded from their last checkpoints, and gives each one's `tick`. Up to 256 regions with 100,000 entities in all are loaded meanwhile. A larger world is counted exactly once a tick is asked for again, a second or more later. Meanwhile `status` loads up to 16 regions whose closures have changed since their checkpoints, once it has read that far |
| `event-list` | the rows that were played, as `baton inject --report --json` gives them |

A tick that is outside the recording, or in a gap, is refused as `out_of_range`, with the gap's ticks and its cause. If only some regions lack it, GeoJSON, Cursor-on-Target and the map's view
show the others, and name those as stale. An altered or damaged part is `inconsistent`.

A region is loaded from its last checkpoint into [the mirror](../docs/gateway.md#the-mirror), and kept for 30 s after it was last read. [Performance](figures-of-older-code.md#recordings) has the times.
Viewers who are within 200 ticks of each other share a copy, and the one behind may have to wait for another when they part. Others have their own.

Beyond one copy of each region, it keeps at most 2 million entities, which is about 1 GB, and 32 copies of any region. Those that were read longest ago make room.
If all are being read, a further time is refused as `exhausted`. Unpacked blocks take 256 MB to 1 GB more, and the counts for densities 24 bytes an entity.
