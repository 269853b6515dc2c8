# C3002. One bad bit kept a server out of its group for the rest of a pause

**State:** fixed

**Found by.** A tester of the servers' consensus, on real processes.

**How it showed.** A server started with a flipped bit among its logged [blocks without ticks](../blocks-without-ticks.md). Three of its four regions stayed `catching_up`, and it logged that its sound group had forked. Nobody lied.

**Cause.** When one region commits a fetched block, its siblings commit the parts of it on which they are locked. A part counted as next if it had the tip as its parent, which all such blocks have. So a sibling that had lost a block tried the one after it, and refused that for good, as in [C3000](C3000-a-refusal-outlived-its-height.md).

**Fix.** A locked part is committed only in its place. So it is not tried a second time either, which raised the same false alarm with no damage.

**Cost.** None.

**Tests.** `a_server_rejoins_in_a_pause_whichever_of_its_blocks_without_ticks_has_rotted`.
