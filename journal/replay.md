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

[Another entry](figures-of-older-code.md#recordings) has the times. What the map draws comes within 2 s. A search of all of `field.toml` does not: it builds the whole mirror, and no function has over 6% of the profile.
An export of that tick took 5.9 s and 12.8 s of CPU on the same busy machine, and takes 1.1 s on a quiet one. The replay was not timed on a quiet one, nor on an hour of `field.toml`.

The cache of chunks first had 256 MB. I had guessed that a crew's regions read in step, but their checkpoints are staggered, so a whole minute of every crew is wanted at once.
These are three first loads of all 208 regions each. The first two rows were run alternately.

| cache | CPU, s | wall, s | peak memory, GB |
| --- | --- | --- | --- |
| 256 MB | 28.4, 25.8, 25.2 | 9.0, 8.2, 7.7 | 1.6 to 1.9 |
| 2 GB | 18.3, 16.2, 13.7 | 6.3, 5.0, 3.7 | 1.9 to 2.0 |
| **5 MB a region, up to 1 GB** | 18.2, 17.4, 16.7 | 7.8, 8.2, 7.1, beside a run of tests | 1.9 to 2.0 |

A larger world will overflow it again. Loading a few crews at a time would mend that, but would put other viewers in a queue behind a search.
