# W47. A drill's meter began before the fault that it was to measure

**State:** fixed

**Found by.** A test that failed once on a busy machine.

**How it showed.** `a_throttle_holds_its_agencies_to_its_rate_and_the_world_recovers` failed once, on a machine with almost four times as much work as cores.
An agency that was throttled to 0.05 Mbit/s for the whole run seemed to have sent over 0.1. The throttle had come on 0.7 s late.

**Cause.** The drill started its meter, and only then took the cues that were due at the same moment. Whatever was sent in between counted too, at full speed.
With the drill held up there by hand, the figure grew with the wait: 0.016 with none, 0.028 at 0.7 s, 0.064 at 1 s and 0.174 at 1.5 s. So the failed run must also have had a backlog to send, which its log does not show.

**Fix.** The meter starts after those cues (`Director::play`). With the same waits the figure stays at or below 0.015.

**Cost.** None. Only the lab changed, and the test's limit, timing and workload are the same.

**Tests.** That test. No lasting one holds the drill up at just that point.

**Attacked.** A second reader went through the tests that use the meter's figures, by reading only, and found none less strict. Rates are divided by the time that was really metered, and a throttle that leaks, or whose cue is set too late, still shows.
A report now leaves out the time that the first cues take, and its peak of memory leaves out a server while that is down from the start.
