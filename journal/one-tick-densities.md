# A density has one tick

**Problem.** A density put regions of different ticks side by side, so one who had crossed between them counted twice or not at all ([G1854](bugs/G1854-a-running-density-mixes-ticks.md)).
Its sources were the mirror, checkpoints, certified squares and a recording, and each pair of them had its own exception.

**The rule.** Each source offers a `Headcount` of one tick. The grid takes the one that lacks the fewest of its regions, and of those the newest. What that lacks is `loading`.

| source | its tick |
| --- | --- |
| the mirror, if it follows all of the grid's regions | now, or else the newest that all have reached |
| a round of the census | one that half of the world's regions had reached when it began. Regions come from the mirror, or are played on from their checkpoints. Two rounds are kept |
| certified squares | each of the last three counts. A region that gives none for 30 s is played on to that tick, and its squares are made from its entities |
| a recording | the tick asked for, or else one of the last two multiples of the time between checkpoints |

A round lasts about ten times as long as it takes to make, and 45 s at most. So a small world's grid is a second or two old, where its checkpoints were up to a minute old.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| follow every region of the grid, so that all are live | no. It reads every event, and the map asks for a density in order to avoid that |
| keep each entity's id, and drop the second copy | no. It doubles the memory, and does not find one that neither region has |
| all regions take checkpoints at one tick | no. It changes what servers store, and all would stall at once |
| show a halted region at its last tick, if its borders' numbers agree with its neighbours' | no. A destination forgets the refusals that were acknowledged, so this needs an exception, and certified squares are from before the last crossings |
| share a square among the cells that cut it | no. The cells would not be exact |
| **play every region on to one tick** | chosen |

## What it costs

- A downloaded region also costs half a minute of its blocks on average, which come in runs.
- A halted region used to keep its last count for ever. The last whole grid now stands for up to a minute, and then the region is `loading`. The map says that it is unreachable.
- The manual said "The mirror's regions are `live`". That cannot hold beside regions that are not, so it now holds only if the mirror has all of the grid's regions.

A release into a region that the grid lacks has no known verdict, so it counts at its source's border, as [G160](bugs/G160-density-without-those-crossing.md) requires.
If that region has passed it on to another of the grid's before the source has heard, it counted twice ([G2020](bugs/G2020-counted-twice-through-a-corner.md)). Ids now settle that, but certified squares have none ([G2021](bugs/G2021-squares-beside-a-loading-region.md)).

## The pause

Format 10 promised that a density is played on to a pause's tick. That was [given up](less-than-a-region.md#the-density-in-a-pause) beyond 250,000 entities for callers who allow old counts, as the map does.
It holds again for worlds of up to 4 million, which is twice the largest that a gateway of format 10 was shown to serve. That costs one download of about 400 MB, *est.*, while nothing else is happening.
A larger world keeps its certified squares, because of the aim of 1 MB/s. Without `max_age_s` it holds at any size.

## Other reads

Snapshots, and counts in shapes, come from `Picture::exact`, which has every region and its neighbours' verdicts at one tick, or fails.
A count with `allow_stale=true` can have a region at an earlier tick. That is not the default, and the answer names the region and marks the rows over it.

## Tests that changed

| test | change |
| --- | --- |
| `test_density_is_counted_from_checkpoints_and_mirrors_only_what_is_viewed` | Each region's count must equal a snapshot's, where it had a range. It required one live region beside three old ones, which was the fault. It now requires that a grid of that region alone is live, and that the whole world's is not. |
| `lab/readers/whole/reads.py` | Every density must have one tick and be exact. It allowed 2% among different ticks. |
| `test_a_populous_density_keeps_its_certified_counts_in_a_pause` | Its world of 260,000 must now be played on to the pause for both callers, and it is renamed. `a_world_is_not_downloaded_in_a_pause_unless_it_is_known_to_be_small_enough` has the limit. |
