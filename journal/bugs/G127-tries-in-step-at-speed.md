# G127. In a fast world, a command's tries fell in step with its entity's crossings

**State:** fixed

**Found by.** A tester of the promises, on real processes: the witness's seed 44001.

**How it showed.** At speed 5, with no fault, an aircraft crossed a border every five ticks and was frozen in one of them. A command for it was tried in that very tick for ten seconds, and ended as `unknown`.
Aimed at such aircraft, about one `baton send` in 70 ended so, at speeds 5 and 10.

**Cause.** At speed s a client sent in every s-th tick, so that a fast world gets no more lists than one in real time. A queue spaces its tries unevenly, but could only choose among those ticks.

**Fix.** The stride is uneven too: from half the speed to one and a half times it, and the speed on average (`Cadence::stride`). Below speed 2 nothing changes.
Strides that differ by only one tick were tried first. At speed 10 they drift so slowly that, in a model, up to 68 tries in a row missed an entity that was frozen half the time.

**Cost.** In a fast world a command may wait up to half as long again for its send: 75 ms instead of 50, at 20 ticks a second.

**Tests.** `the_tries_in_a_fast_world_do_not_fall_in_step_with_the_crossings`.

**Attacked.** The first case was run at speeds 2, 3, 5, 7 and 10, with no fault. None of 1,858 commands ended as unknown, and the slowest took 1.3 s.
The witness's seed 44001 reported promise 16 broken again, but [that region had stalled](../outside-runs.md#the-second-run-of-seed-44001).
