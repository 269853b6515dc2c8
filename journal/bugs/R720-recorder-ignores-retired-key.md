# R720. A recorder whose key was retired stayed alive, and recorded nothing

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Its key was a copy, as the shipped service has it. After a `rekey` it only warned, and exited with 0.

**Cause.** It drives a bare session, which waits for a new key for ever.

**Fix.** It stops with an error if it finds no new key within `--timeout`, so its service starts it with the new one. The servers keep its place.

**Nearby.** The services of the recorder and the gateway could not save amendments, since they may not write in `/etc`. Each now links the world file into its own folder.

**Tests.** `the_recorders_service_keeps_an_amendment_and_stops_if_that_retires_its_key` runs the unit's own command lines. Neither unit was run under systemd.
