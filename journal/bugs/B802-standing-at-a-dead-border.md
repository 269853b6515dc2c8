# B802. A vehicle at a dead region's border was "standing" on its card

**State:** fixed

**Found by.** A tester of the map, in Chromium.

**How it showed.** The card kept its state from before it set off, for as long as the gateway's `--timeout`.

**Cause.** A find of an entity that is crossing waits for the neighbour.

**Fix.** The card says that it is crossing as soon as a newer view does.

**Tests.** `test_a_vehicle_at_a_dead_regions_border_is_not_said_to_stand`.
