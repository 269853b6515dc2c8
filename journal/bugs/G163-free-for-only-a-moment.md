# G163. Under overload, a command can miss an entity that crosses again as soon as it arrives

**State:** fixed

**Since format 12.** The chase [does not lapse while a release is open](../chase.md#what-answers-prove), and each wait that runs out is followed by another.

**In formats 9 to 11.** A command has [one copy outstanding](../one-copy.md), which after two missed crossings waits in the region for its entity. It is then applied at the entity's next arrival there, if that is within 70 ticks of its last crossing. Handoffs that take longer than that can still be missed. The rest of this file is of format 8.

**Found by.** The witness, and then the outsider.

**How it showed.** In [seed 55012](../outside-runs.md#the-unknown-outcome-of-seed-55012) the servers ran only once in 0.9 s, and a command for an aircraft that patrols over a border ended as `unknown`.
The aircraft was frozen for 9.3 s of the 10, in four handoffs. Promise 16 allows that outcome only if it is frozen for the whole timeout. No answer was wrong.

It needs no staged fault. On a machine with 5 to 15 times as much work as cores, it failed the outsider's P7 in [seeds 16101 to 16105](../outside-runs.md#seven-failures-on-an-overloaded-machine).
Commands for vehicles that circle the corner of four regions waited for up to 20 s in seed 16101, while no region was over 3.3 s behind. A client's later commands for the vehicle wait behind the one that misses, so hundreds were late.

**Cause.** A region answers a command in the tick in which it plays it, and keeps none for an entity that has yet to arrive. So some copy must be played in one of the few ticks in which the entity is free.
Servers that run in bursts play those ticks together, before the client has heard of the arrival. The witness's record does not show the client's tries.
The blocks of seed 16101 do: for 100 ticks on end, every try was told that the vehicle was crossing or not there.

**Fix.** None was tried, since it was found too late. A region could hold a command for an entity that is on its way in, which would change its rules.

**Cost.** None.

**Tests.** `an_entity_that_is_free_for_only_a_moment_between_slow_handoffs_is_commanded_in_time` passes since format 9. `an_entity_whose_handoffs_outlast_a_copys_wait_is_commanded_in_time` passes since format 12.
