# M148. A server with very many regions cannot be replaced if its group has changed before

**State:** open

**Found by.** A tester of the core, on real processes.

**How it showed.** The first `replace` in a group passed. The second was drafted and signed, and `submit` refused it as too large: with 196 regions on a server at f = 1, and with 144 at f = 2. With 144 and 100 it passed. Nothing was lost.

**Cause.** A bill that changes a region's seats again carries a commit of that region, to show that the last change is over. A bill travels whole in a block's outline, and so may take 192 KiB (`protocol/src/amendment/rules.rs`).

**Fix.** None was tried. The proofs would have to travel apart from the bill, which changes the protocol, and a larger limit only moves the line. The wildfire exercise has about 21 regions on a server.
The refusal and the operator's guide now give the way round, which worked in 3 of 3 runs with the old server alive: add a server, and move fifty regions at a time.

**Cost.** None.

**Tests.** Expected to fail: `a_second_server_can_be_replaced_however_many_regions_its_group_has`. `a_second_server_of_a_group_with_a_hundred_regions_can_be_replaced` shows that the size is the cause.
