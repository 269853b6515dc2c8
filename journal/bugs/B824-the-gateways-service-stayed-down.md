# B824. The gateway's service stayed down if its new key came late

**State:** fixed

**Found by.** A tester of the bridges' fixes, on real processes.

**How it showed.** The key was installed 6 s after the `rekey`. The service had exited with 1, and then with 2, which its unit takes as final.

**Cause.** A retired key at the start counted as a wrong setting. So did a new key before its `rekey`.

**Fix.** With `--until-key-retired` both exit with 1. The unit has no limit on starts, since systemd would give up after five. It was not run under systemd.

**Cost.** A service with a key of no agency tries again each second, and logs why.

**Tests.** `test_the_gateways_service_stops_on_a_retired_key_so_as_to_get_the_new_one`.
