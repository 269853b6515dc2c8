# G180. A watch never saw a loaded entity set off

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** A bus, a fire and a walker were loaded with `depart_s: 6`, and a watch began before that. At tick 400 the watch still had them parked, and named nothing as stale.
The snapshot of that tick had the bus 280 m further on.

**Cause.** Such an entity's first leg begins at a later tick, which no event marks. A watch sent only what events named (`gateway/src/live/sheet.rs`). Custom `Rules` may begin any leg with a wait, to the same effect.

**Fix.** A sheet lists those that wait, from its checkpoint and from events, and names each with its riders at the tick when it sets off. Watches over HTTP and gRPC, new or resumed, all use it.
The other readers had no such hole. The map's view, GeoJSON, TAK, snapshots and exports work out each place from the leg at every tick, and `baton watch` shows only events.

**Cost.** A sheet keeps a tick and an id for each entity that waits. An entry that another order has made void stays for up to 6,000 ticks.

**Tests.** `a_watcher_is_told_when_a_loaded_entity_sets_off` and `a_watcher_is_told_when_a_wait_ends_that_an_event_began`. A planted bug in `lab/planted/pictures.toml`.

**Attacked.** 240 loaded entities waited to set off, many at a border, while people boarded and alighted. Up to ten watches were compared with snapshots at 21 pauses whose resume was planned.
Each reached the pause's tick, and none of 39,384 comparisons differed. Before the fixes of G180 and G181, 3,834 did in one run.
