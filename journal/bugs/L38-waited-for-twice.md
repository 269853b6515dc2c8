# L38. A liar that seemed distant was waited for twice at one height

**State:** fixed

**Found by.** A second reader, attacking the fix of [L35](L35-a-refusal-outran-a-distant-vote.md).

**How it showed.** One honest mate refused the leader's blocks, since its link to the leader was slow. A liar that seemed distant cast each of its two votes just in time, and kept the region 2.9 s behind.

**Cause.** [L35](L35-a-refusal-outran-a-distant-vote.md) gave a distant mate up to 0.8 s for its prevote, and as much again for its precommit. An honest one does not need that, since it has its mates' prevotes by the time that it casts its own.

**Fix.** The time for distance and the time for commands come out of the same 0.8 s (1.5 s at f = 2), which runs from when the leader's block was shown. So no height is held for longer than one with commands could be before L35.

**Cost.** A replica that lacks the leader's block does not wait for a distant mate.

**Tests.** `a_liar_that_seems_distant_is_not_waited_for_twice_at_one_height`.

**Attacked.** The test's limit of 44 ticks follows only in part from `docs/liveness.md`, which gives 32 for two waits and 3 for the usual lag. Eight are an estimate for steps and second rounds, and one is a margin.
It does tell the bug from its fix: the lag is 42 ticks, and 58 if each wait gets its own 0.8 s.
