# One rule of ownership

**Problem.** A tester compared each read route with snapshots under faults, and found eight wrong answers ([G3200](bugs/G3200-wide-snapshot-shows-a-former-owner.md) to [G3207](bugs/G3207-resumed-by-tick-stays-wrong.md)).
`Verdicts::has_accepted` gave a boolean, and its six callers read no word from the neighbour as a refusal. What was stale was worked out apart from what was shown. Wide reads had a second rule, by hops and by guesses at where the vanished had gone.

## The design

- `Crossing::owner` has three answers: the source, the destination, or unknown for want of a named region. Snapshots, counts, densities and the picture all ask it.
- A `Picture` holds views, lists and the roll call's unheard regions. `Picture::stale` takes the reader's filter, and names the regions that are behind and the *judges* that it lacks. A judge is the destination of a release that passes the filter.
  So a route that does not fetch its judges says so, and is not wrong.
- A wide snapshot is `Picture::notable`, and a wide watch is the difference between two of those. It remembers only what it has told. All such watches share [one poller](bugs/G3209-wide-watch-fills-the-link.md).
- A later trace of an entity hides a release whose owner is unknown. It spares the fetching of a verdict only if the destination's lists prove that there is one, since colluders can forge a trace.

## Options

None was timed.

| question | option | verdict |
| --- | --- | --- |
| Which releases need their judge? | only those that stay open for a second | No. A read just after a retirement next door would be wrong. And a cursor needs the table of a tick to be the same on every gateway. |
| | **all that pass the filter** | Chosen. A map's box mostly cuts through its outer regions, so nothing that it shows is at their far borders. A read by `region` may follow all the neighbours. |
| How is a judge read? | its blocks alone, with no checkpoint | It would take no memory for entities. But it is a second kind of feed, which needs a checkpoint after all once a release is older than the blocks that are kept. It is the next step if judges prove dear. |
| | **as any region of the mirror** | Chosen. Snapshots already do so. |
| What of one that leaves the lists while a region is stale? | keep it if it could have got there | That was [G3201](bugs/G3201-wide-watch-keeps-retired-entities.md). |
| | load its last region, to see how it left | It loads a region for each retirement. |
| | **it is gone** | Chosen. |

## Promises that changed

- "An entity that may have moved into a stale region is not listed as `gone`" no longer holds for a watch of over 512 regions. Lists cannot tell that from a retirement, and keeping both showed retired engines as available.
  The same goes for "One that crosses a border inside the area is never `gone`".
- "Give `resume` the last `cursor`, or a tick with `world`." A plain tick now brings `reset`, since it does not say that its update was whole.
- "One who is crossing into a region that the grid lacks counts at the border." From certified squares that is now in `uncertain` ([G2021](bugs/G2021-squares-beside-a-loading-region.md)).

## The seeded test

`mirror/tests/truths.rs` plays eight real regions, one of them crowded, in which trucks cross, are retagged and are retired. A line between them is cut one way or both, regions stall, streams break and the clock stops.
Watches, wide watches, wide snapshots and glances read any set of regions. Each entity of a region that is not named must be under its owner, and each that is shown must be true, or be in or entering a region that is named.
The three readers that the old code had failed within two seeds. It does not run densities, shapes or liars.
Seed 149 found a mistake in the first draft, which let an exit spare the fetching of a verdict. A sheet could forget that exit before the answer was made, so only a later copy does so now.

## Tests that were replaced

| old | new |
| --- | --- |
| `one_that_vanishes_is_kept_only_while_it_could_be_in_a_stale_region` | Its rule is gone. `one_that_leaves_the_lists_is_gone_whichever_region_is_stale`. |
| wide watchers are never told `gone` in a world that nobody leaves | They are told so only if the true owner is named as stale. Other watchers still never are. |
| `an_open_release_does_not_bring_back_one_that_has_arrived_and_been_retired`, by remembered hops | Such a release names its judge until that is read. The seeded test covers the rest. |
| Cursor-on-Target of a sound region names none while another is dead | It names the dead one, which keeps shapes, and still not the sound one. |
| two tests that resumed by a plain tick | They resume by a cursor. |

A second reader found three of these weaker than the old. So the open release is again followed until it is `gone` and stays so, a judge's live copies must have their true owners,
and Cursor-on-Target must not name a dead region that keeps no shapes. The wide watchers must also meet some `gone`, and a resumed watch must not be reset.
