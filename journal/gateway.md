# The gateway

All figures are from the optimised debug build, on 32 cores shared with other builds, at a load average
of 90 to 120. They are good for ratios within one run, and for little else.

## One picture of many regions, when one of them stops

A snapshot is exact, and fails if a region that it hangs on cannot be reached. A wall map or a watch
that froze whenever any one region did would be useless in just the minutes when it matters.

- *Every region at its own pace.* An entity is then in two mirrors when the destination is ahead, and
  in none when the source has settled first. There is also no one tick to resume from.
- *Strict lockstep.* Exact, but one stopped region stops them all.
- *Chosen: lockstep with half a second's patience.* While all keep up, the picture is H6 at one tick,
  and that tick is the whole resume cursor, good on any agency's gateway. A region that is late is
  named as stale and left behind. Two rules keep each entity shown once meanwhile: the copy with more
  hops wins, and a source goes on showing a settled release until the destination's mirror has it,
  or the entity is seen to have [moved on](bugs/G130-a-retired-entity-comes-back.md).
  The price is that a watch resumed from a time when a region was stale begins with a new snapshot.

The first two were not built. `live/tests.rs` plays real regions with slow borders and refusals through
a picture whose regions stall at random. It fails when any of these is taken out: the settled releases,
the record of refusals, the choice by hops, or the scan along an area's edge.

## A slow reader

Each watch has its own mirrors and pulls blocks only as fast as it is read, so the servers' history is
its buffer and nothing queues in the gateway. Sharing the live mirrors would cost less for many watchers
of one place, but would need a queue for each and could not start in the past. An agency has tens of
watchers, so they get a budget of 512 regions between them instead. [One mirror](mirror.md) has since replaced that.

## Density without following the world

On 2.03 million walkers in 208 regions, mirroring everything had not caught up after 23 s and held
647 MB, and each density grid then took 1.2 s. The servers' own counts cost nothing, but are not
certified and give one cell a region. So a region that nobody is viewing is counted from its newest
certified checkpoint, kept as six bytes an entity: the whole world was there in 3.1 s, a grid took 52 ms,
and polling it each second cost 0.03 cores and 117 MB. The price is a count up to a minute old, with no single
aircraft to follow. Each region's tick is in the answer.

## The view

The first view (until 363c0fe) gathered everything in the box, with a table of the entities of stale
regions. That is slowest just when the gateway is behind: 625,000 entities in 64 regions took 2.1 s a
request with 52 regions stale, holding the lock that the mirrors needed in order to catch up. It now
keeps only the best ranks as it scans, and looks for copies among those: 0.8 s, with none stale. On nine
regions that change alone was no gain (60 against 72 ms of CPU for 50,000 of 88,000), and I guessed that
sorting was visiting entities all over memory. With the ranks kept beside them it was 26 ms, in a later
run, of which 15 ms is the scan. The scan is linear, so a map should turn to density at a few hundred
thousand entities in view.

## Smaller choices

- The JSON is the protobuf messages under serde, so there is one schema. Protobuf's own JSON mapping
  would have made ids strings, and kinds `"KIND_VEHICLE"`.
- Columns are raw little-endian bytes. For 98,000 entities, ten NumPy arrays took 8 ms from columns and
  340 ms from rows. Fetching took 1.3 and 1.6 s: a snapshot replays from a checkpoint, whatever is live.
- `prometheus-client` writes only OpenMetrics, whose counters `promtool check metrics` 2.42 rejects as
  having no help. The `prometheus` crate writes the older text format, which it accepts.
