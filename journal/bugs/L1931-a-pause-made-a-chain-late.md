# L1931. Blocks without ticks made a paused chain late

**State:** fixed

**Found by.** A second reader of [fewer packets](../packets.md).

**How it showed.** After four blocks without ticks, as when servers rejoin in a pause, the chain counted as late. So it would resume with no notices or previews for up to 40 blocks.

**Cause.** Each was timed from the last tick before the pause.

**Fix.** They are not timed.

**Tests.** `blocks_without_ticks_do_not_make_a_paused_chain_late`.
