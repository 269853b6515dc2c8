# G130. A retired entity came back in watches and pictures, as crossing

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** A gateway could not reach one region. A truck drove into that region and back, was renamed and was retired. In the tick of the retirement a watch did not say `gone`:
it put the truck at the border again, with its old name and hops. GeoJSON and TAK showed the same for as long as the region was stale.

**Cause.** A source goes on showing a release until the destination's mirror has it. That copy was hidden only while a newer one was live or frozen in some mirror.
So it came back when the newer one was retired or left the picture. A release that was still open came back in the same way (`gateway/src/live/picture.rs`).

**Fix.** A picture notes the tick at which each entity last left any of its regions, by a release or by retirement (`live/exits.rs`). A release is not shown if there is a later exit from one of the reader's regions.
It goes by certified ticks and not by hops, so a forgery that was retired earlier hides nothing. Nor does any exit hide a release that a current destination has not accepted.

**Cost.** A note for each release and retirement while a region is stale, since that region may turn out to have an earlier release. Above 262,144 notes, or when no region is stale, a picture keeps only those that hide something.
An entity that a stale region still has as its own is shown under that region as before, and marked stale, even if it has been retired elsewhere.

**Tests.** `one_that_returns_from_a_stale_region_is_gone_when_it_is_retired`, and the other stories of `live/tests/departures.rs`. Two planted bugs in `lab/planted/pictures.toml`.

**Attacked.** The first case was run again on real processes, and passes. Then watches and GeoJSON with random filters were compared with snapshots, while entities crossed, boarded and were retired: in a calm world,
and with regions cut off, paused and killed. In 1,286 comparisons, 362 of them with a stale region, no entity of a current region was missing, doubled or shown by an old copy, and none that a current region had retired was shown under a current one.
The code before the fix failed 56 times in one such run. More than f colluders who forge an id and retire it could hide its open release, while the destination is stale or outside the picture.
That is fixed for readers who do not ask for the colluders' region: [G162](G162-a-forgerys-exit-hides-a-release.md). For those who do, it cannot be told from the honest case, in which the entity went through the unheard destination
and was retired beyond it. The source's blocks are the same in both, colluders can certify whatever an honest region would, and only the destination knows. That is part of known issue [A21](A21-an-id-that-two-entities-have.md).
