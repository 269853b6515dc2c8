# G3820. A dead neighbour holds the first read of a sound region for 10 s

**State:** fixed

**Found by.** A tester of the fixes. It came with [one rule of ownership](../one-rule-of-ownership.md).

**How it showed.** One truck stood at the border of a dead region that the gateway had not loaded. A watch, GeoJSON, Cursor-on-Target and a count of the sound region each took 10.0 s.

**Cause.** A judge that was loading got the gateway's whole timeout, whether it was large or dead.

**Fix.** A first read calls the roll of the judges that have yet to load. If one does not answer, it waits half a second for them.
A flat limit of 2 s was not taken: a large, sound neighbour would then be stale, which fails a count and resets a resumed watch.

**Cost.** One more roll call, while a judge is loading.

**Tests.** `test_a_first_read_does_not_wait_for_a_dead_neighbour_to_load`.
