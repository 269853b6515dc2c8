# G903. A command was unknown while every region kept up

**State:** fixed

**Found by.** The outsider's own test, in one case of 10,636. K82 may be the same.

**How it showed.** Just after a halt, a `set` ended as `unknown` after the outsider's timeout of one second. That record is lost, so its cause is not certain.
In 45 more runs of those faults none did. So twelve more clients were added, and each wait of 15 ticks without progress was traced. That showed three ways.

**Cause.**

- A copy waited in one region, and its entity came to rest in another. The client bears that for three round trips, or up to 70 ticks, and counted none of it as progress. A round trip that was measured across a halt made it 32 ticks.
- Progress had the tick of its block. Beside a paused server a block was read 10 ticks late, and a search took 11.
- [G904](G904-a-call-to-stop-waiting-shut-a-window.md).

**Fix.** A wait or a rest that the client chooses is progress, while the entity is free and its regions play. News counts from when it is read.

**Cost.** A command for a region that is late, but moves, is called `unknown` later.

**Tests.** `a_copy_that_waits_for_an_entity_which_has_come_to_rest_elsewhere_is_not_stuck` fails without the fix.
