# M3111. Two admissions retire a founding agency's only server

**State:** fixed

**Found by.** A tester of the control plane, on real processes.

**How it showed.** Two agencies were admitted before either started its server. Each was promised half of server 3's places, and neither proposal said that it retired anything.

**Cause.** Loads were counted without the open promises, and a review applied only the draft's own.

**Fix.** `admit`, `move`, `relocate` and `expel` count loads with all promises kept. So do the list of servers that a draft retires and the check of administrators. A draft that takes a promise back says so.

**Tests.** `admissions_whose_servers_have_yet_to_start_retire_nobody`, and the seeded test of [M3110](M3110-a-draft-retired-an-unshown-server.md).
