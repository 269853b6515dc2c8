# C23. Among overloaded mates a slow leader keeps the lead

**State:** open

**How it showed.** In the outside check on a very busy machine ([C22](C22-outsider-counted-one-height.md)), a leader that sent everything 120 ms late led for all 30 s. Its region was about twice as late as the others.
In simulated time a leader may be 270 ms late where every server reads its sockets only every 70 ms. The same goes for a distant group on a fast clock ([C21](C21-ever-further-behind-with-full-blocks.md)).

**Cause.** The allowance, the probes' excuse and the usual lag all grow with the queues that the mates show, or an overload would depose one honest leader after another.

**Fix.** None. Excusing one delay less brought 340 ms down to 270, which is not enough. In that record the heights of honest leaders took 84 to 127 ms on average and the liar's 175 ms, so a rule that told them apart would have little room.
It would have to compare a leader with its mates over many heights, and not each block with a limit. That has not been tried.

**Cost.** None.

**Tests.** `a_leader_that_is_120_ms_late_is_replaced_though_its_mates_are_overloaded` is expected to fail.
