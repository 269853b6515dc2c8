# M1020. With a server dead, a mistyped replacement of a running one blocks every amendment

**State:** fixed

**Found by.** A tester of [M1001](M1001-an-address-that-cannot-be-taken-back.md)'s fix, on real processes: 3 runs of 3, and once with format 9. With no server dead, the address could be mended.

**How it shows.** Of four servers, server 1 is dead. `replace 3` with a mistyped address is enacted. No amendment of that address is then enacted, even with files, or with the newcomer running at its true address.
`replace 1` is refused: "only 0 of region 0's servers vote in its present seats". It ends only when server 1 comes back. No data is lost, and the world plays on.

**Cause.** The dead server and the absent newcomer are two faults in the new seats, and the next amendment waits for those. `check_council_can_spare` guards only a change of address.

**Fix.** No seat changes until the new server runs and [claims it](../successors.md).

**Test.** `a_dead_server_can_be_replaced_after_a_mistyped_replacement_of_a_running_one`.
