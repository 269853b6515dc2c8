# K70. An export that was loaded lost data in silence, or doubled its entities

**State:** fixed

**Found by.** A tester of files, at `89dbdb8d`.

**How it showed.** Moving entities stood, riders were set down, and ids and keys were gone. The only sign was a list of unused columns. An export of several ticks gave each entity once for each tick.

**Cause.** The reader took an export for any table.

**Fix.** An entity that an export has twice is an error. The load says how many entities lose what, and that `baton branch` keeps it. Giving them a plan was rejected: an export has none, and one that coasts for ever is no truer.
The rest of K70, on downloads and on the rate of one border, is a matter of speed.

**Tests.** `an_export_says_what_it_loses_and_gives_no_entity_twice`.
