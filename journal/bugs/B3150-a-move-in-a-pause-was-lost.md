# B3150. A marker's move was lost if the TAK bridge restarted before the world took it

**State:** fixed

**Found by.** A tester of the connectors.

**How it showed.** A fire was moved 600 m in a pause, and the bridge and the TAK server were restarted. The fire stayed at its old place.

**Cause.** For an entity that an earlier bridge had left, `recall` only extended the expiry. It took the entity for newer than the memory, though the memory is synced first.

**Fix.** The remembered place is reported, unless the entity has a report from a later tick than the one at which the event came. An event that came while the clock stood still is always reported, since a report from before a stop may be dated beyond it. That undid people's orders, so since B3700 it holds only for a place with which no row has left.

**Other options.** Reporting every remembered place is simpler, but an old copy of the memory would then move every marker back, and each restart would undo people's own orders to markers.

**Cost.** See B3700.

**Tests.** `test_a_move_in_a_pause_outlasts_a_kill_though_the_server_repeats_nothing` failed without the fix. `a_remembered_move_is_reported_unless_its_entity_has_a_report_from_after_it` has the rule's bounds.
