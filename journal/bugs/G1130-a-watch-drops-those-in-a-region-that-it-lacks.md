# G1130. A watch calls entities gone that have crossed into a region of which it has no state

**State:** fixed

**Found by.** The outsider, with seed 1 on `eb312fd8`, in one run of seven. Three ran at once, beside other tests.

**How it showed.** In `by-hand`, a watch of the whole world that resumes by turns on two gateways had every region stale. Region 4 had no known tick, and the others were at 159. As those moved on to 199, in the updates of ticks 226 and 227, entities were `gone` that existed. The outsider counted five breaches of G3.
The one that was followed came back at tick 238, in region 4.

**Cause.** An entity that no view has is kept only if `Picture::may_lack_some`. That took a region with no view to be heard up to the watch's first tick.
But a source that is stale at that tick puts its old entities in the table, and then releases them *before* it. The destination was taken to know of them.
The unit tests could not see it, since their stage gave every watch tick 0 as its first.

**Fix.** A stale region with no view may hold anything. The stage's first tick is that of its first picture.

**Tests.** `one_that_left_for_a_region_with_no_view_before_the_watch_began_is_not_gone` was seen to fail without the fix.
On real processes, with the gateway's links to two groups stalled while ten trucks crossed, all ten were `gone` before the fix and none after it.
