# B801. The gateway's service kept a retired key

**State:** fixed

**Found by.** A reader of the fix of R720.

**How it showed.** After a `rekey` it refused every command until someone restarted it.

**Cause.** systemd gives it a copy of its key at each start, and it never stopped.

**Fix.** The service has `--until-key-retired`, with which it exits with 1 and is started again. If the key has not been replaced by then, it says so and exits with 1 again ([B824](B824-the-gateways-service-stayed-down.md)).

**Weighed.** Stopping every gateway. One that reads its own folder takes a key that comes late, and would lose that.

**Tests.** `test_the_gateways_service_stops_on_a_retired_key_so_as_to_get_the_new_one` runs the unit's command line, but not under systemd.
