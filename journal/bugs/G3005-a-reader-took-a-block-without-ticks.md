# G3005. One liar made an honest gateway refuse true reads

**State:** fixed

**Found by.** A tester of lying servers, with a program that held one server's key.

**How it showed.** It ended a run with one of its group's true [blocks without ticks](../blocks-without-ticks.md). Another agency's gateway then answered half of its snapshots with 502 `inconsistent`. A stream of the newest blocks that began with one would have hung.

**Cause.** No reader asked whether a header had ticks. It took that header's hash for the next parent, which no block names.

**Fix.** The verifier refuses a block, summary, run, piece or excerpt whose header has no ticks, and the client shuns its sender. A completed preview is checked as a block.

**Cost.** None. No honest server sends one.

**Tests.** `a_run_must_not_end_with_a_block_without_ticks` and `a_stream_of_the_newest_blocks_does_not_start_with_one_without_ticks`.
