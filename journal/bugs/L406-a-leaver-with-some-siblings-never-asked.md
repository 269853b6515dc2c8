# L406. A leaver that kept only some siblings never found out that it had left

**State:** fixed

**Found by.** The simulator, in seeds 20002000000000010 and 30002000000000022.

**How it showed.** Long after the storm, a server still had a replica of a region that it had left, hundreds of ticks behind.

**Cause.** It had learnt that it had left some regions of a chain, and dropped those. A crew that lacks a sibling has no consensus, and only the consensus asked the group for its heads when a block was overdue.

**Fix.** Such a crew asks too.

**Test.** `a_leaver_that_keeps_only_some_of_its_siblings_finds_out_that_it_has_left_those_too`, in `crates/server/tests/node/chains`.
