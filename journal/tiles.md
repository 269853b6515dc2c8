# Tiles: sending a map only its changes

**Problem.** Each page asked for a whole view four times a second, a whole status twice, the whole world's description once, and 600 features for their names every two seconds.
All were made for that page alone, and none was compressed. [The first design](map.md) chose that because a view that stands alone needs no resuming.

**Roofline.** About one entity in twenty turns in a second, and a new leg takes about 10 bytes. So 20,000 entities need 0.09 Mbit/s, and a full screen of 40,000 twice that.

## Options for the entities

| option | for | against |
| --- | --- | --- |
| compress each view | three lines | positions are noise, and nothing is shared |
| a watch for each page | exists | a table for each page, no sample, and a new watch at each move of the camera |
| a watch for each square of a pyramid | shared | squares are at different ticks, and lose those who cross into a stale region |
| **a tile is a function of one region's pages** | nothing is kept for a page, and any request can be whole | the page must work out places exactly as the gateway does |

Only the last was built. The mirror already keeps each region's last ticks, with the rows that they replaced. A page says which ticks it has, and a tile is what has changed since.

- **A page holds the entities whose legs may meet its area,** and not those that are inside it. So none comes into sight without a change, and the gateway follows no edges.
- **A new leg is given from where the last had got to,** which is nearly always two zeros.
- **Those who are crossing are sent whole each time,** because who owns them depends on two regions. They are few, except in a stampede.
- **All pages get the same tick,** from one roll call every 250 ms. Otherwise no two would need the same changes, and 2,000 roll calls a second would load the thread that sends commands.
  At first a region whose servers were slow to answer held every page back, for up to a second each time. Each set of regions [now has its own answer](many-pages.md#what-the-profile-showed).
- **Names come with the entities,** so the page no longer asks for them.
- **The page pays.** Making a view of 45,000 from their legs takes it 12 ms in Node, four times a second.

## Samples

A sample is chosen by ranks within agency, kind, priority and sort. Changes need a rule that can be asked of one entity.
A second, simpler sampler would have broken the promises of the first. So the real sample is taken every 30 s, and turned into the lowest hash that it left out of each group.
A test shows that the rule keeps exactly the sample. In between, its size drifts. The screen is counted every 5 s, and sampled again at once if it has grown or shrunk by up to a quarter.
A screen that stands still is counted at its very tick, or it would show an older count throughout a pause. Only the rule is ever old: those that it keeps are drawn as they are now.

## Status, the world and density

- A status is encoded once. A page gets the regions that have news since its last, those whose lags are on its screen, and totals. "Unwell" would have sent 1,200 regions twice a second throughout a split.
- `/v1/world` has an `ETag`. At 4,096 regions it was the largest thing that a page asked for.
- Density is summed from one count of each region, which keeps its sums for squares of 1 m, 2 m, 4 m and so on. The mirror's regions are counted once for all pages, with a bounded share of a core.
  Those counts may be two seconds old for each million entities in the mirror, and at first they were given to all callers as `live`. That broke the manual's word, and at 40 million also its limit of a minute.
  Now only a caller that gives `max_age_s` gets them, and they are not called `live`. The map does, and its legend gives their age.
- Shapes, counts and searches are the same for many pages, so identical requests that allow it share an answer.
- gzip is tower-http's, and the caches are moka's.

## Figures

From `python -m lab.readers.whole --parts pages`, with the gateway on 8 cores. Six pages in ten show a town of about 20,000 entities, two a district that is sampled, and two the world.
Half look at one of six places. Together they make the gateway follow nearly every region, which takes 0.85 cores for each 2.5 million entities.

| | pages | cores | Mbit/s, median: town, district, world | views a second for each page |
| --- | --- | --- | --- | --- |
| before, 2.5 million, still loading | 125 | 3.6 | 3.5, 5.0, 1.7 | 0.35 |
| tiles, 2.5 million | 125 | 2.0, 2.3 | 0.13, 0.27, 0.29 | 3.9 |
| tiles, 10 million, with a sample every 10 s | 500 | 7.2 | 0.14, 0.30, 0.29 | 2.5 |
| tiles, 10 million, as they are | 500 | 5.6 | 0.13, 0.28, 0.42 | 4.0 |

Each row is one run, but for the second. In the last, the gateway held 4.5 GB, no view was stale or refused, and 26 pages were checked against snapshots.
Single commands took 90 ms at the median and 181 at p99, against 87 and 162 through an idle gateway.
The worst page took 0.53 Mbit/s, for a density each second. Pages now ask every 1.5 s, which was not measured again. The pages' cameras stand still, and the world has no shapes and no stampede.

The third run found two faults. Taking samples was a fifth of all the work, so counting and sampling were parted.
And every density waited while the mirror was counted again, once for 6 s, so that now happens in the background.

## The mirror in made-up time

Watches now learn the time through one trait, `WorldClock`, as the mirror gets its blocks through `Source`. So `mirror/tests/simulation.rs` runs feeds and whole watches under seeded stalls, broken streams, slow readers and resumes.
312 seeds found nothing. It is not yet a state machine: heavy work goes to a second thread, so a seed may not replay exactly, and the limiters of memory are still separate.

Those who let servers send less than a region will need three places. `Census::counts` is the source of density. A filtered watch needs only a `Mirror` over another `Source`. A search by name gets its regions in `Gateway::answer` and `answer_at_a_glance`.

## Tests that changed

| test | change |
| --- | --- |
| `test_map.py`: the truck that is not drawn over a border, the entity that is set aside | They edited bytes of a whole view. They now put the same entity into an answer of the new format. What they look for on the screen is unchanged. At first that answer claimed tiles which it lacked, and the page rightly threw at the next true one. |
| `test_map.py`: the right liar | The proof is added to the status in its new wrapping. |
| `test_map_doubts.py`: a region that is not loaded | The same region is listed as loading, in the new format. |
| `test_map_cards.py`: an entity of a dead group | It failed once on a busy machine. Its last line looked for a state that lasts only 2.1 s, before and after this change, until the gateway loads the region from its one living server. That server is now killed first. |
| `test_impostors.py`: what a map sends an impostor | The impostor also answers the new route for the status. |
| `view.test.ts` | Gone, with the page's reader of `BTV2`. `test_gis.py` still checks that layout, and `tiles.test.ts` the new one. |
| `names.test.ts` | The same entities, as rows of a tile. |
| `densities.rs`: live regions count everyone once | The same check, through `Count::of_each`. |
| `test_tokens.py`: the proxy | It passed `Accept-Encoding` on and dropped `Content-Encoding`, which no real proxy does. It now passes both. |

A second reader found these as strict as before, but for the dead group: no new gateway met a group with one living server any more. One now must show the entity as stale, before that server is killed.
