# G17. Callers that hang up make sound regions seem unreachable

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** After 200 snapshots or watches of 100,000 entities whose callers had hung up, the next snapshot timed out waiting for a sound region.

**Cause.** The gateway gave a dropped request's permit to the next, but its client went on with the download, and a region's downloads take turns.

**Fix.** The client cancels a checkpoint or a snapshot whose `Reply` has been dropped.

**Cost.** None.

**Tests.** `snapshots_whose_callers_hang_up_do_not_make_sound_regions_seem_unreachable`,
`watches_whose_callers_hang_up_do_not_make_sound_regions_seem_unreachable`.

**Attacked.** After 200 callers had hung up on each of a past snapshot, a resumed watch, GeoJSON, Cursor-on-Target, the view and the density, the next snapshot took under 3 s.
Searches were not cancelled, and could still make it time out: [G41](G41-searches-run-on.md).
