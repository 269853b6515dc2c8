# M137. Two short outages with one block between them count as one

**State:** fixed

**Found by.** The outsider, in seed 16104, on a very busy machine.

**How it showed.** With `outage_s` at 30, every server was down for 12 s, came back for one block, and was down for 18 s more. The world was then interrupted, in 4 runs of 4, though no gap between ticks was over 22 s.
With three blocks between, it went on. That breaks promise 45. Nothing is lost, and a resume or a catch-up ends it.

**Cause.** A region's first lock after a start is not taken for a sign that the world moves, since it may rest on votes from before the outage (`server/src/clock/outage.rs`).

**Fix.** None was tried. A vote does not say when it was made. So to count that lock, votes would have to show that they are fresh, which changes the protocol.
Counting it as it is would take old votes for movement, and the rule errs on the side of waiting.

**Cost.** None.

**Tests.** Expected to fail: `two_short_outages_with_one_block_between_them_do_not_interrupt_the_world`.

**Closed** by [the council](../council.md), which replaced the design that is described above. Tests: `two_short_outages_with_a_moment_between_them_do_not_interrupt_the_world`.
