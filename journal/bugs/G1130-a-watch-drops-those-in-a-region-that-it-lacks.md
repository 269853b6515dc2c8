# G1130. A watch calls entities gone that have crossed into a region of which it has no state

**State:** open, with no test and no attempt at a fix

**Found by.** The outsider, with seed 1 on `eb312fd8`, in one run of seven. Three ran at once, beside other tests.

**How it showed.** In `by-hand`, a watch of the whole world that resumes by turns on two gateways had every region stale. Region 4 had no known tick, and the others were at 159. As those moved on to 199, in the updates of ticks 226 and 227, entities were `gone` that existed. The outsider counted five breaches of G3.
The one that was followed came back at tick 238, in region 4.

**Cause.** Not traced. Since [G1030](README.md)'s fix, an entity that no view has is kept only if `Picture::may_lack_some`, which asks whether the other regions recall what they have passed to a stale one. It does not ask whether that region has a view at all.
The watch's code is the same at `c9ae4b2d`. Nobody has tried whether format 9 has it.

**To try.** Keep such an entity whenever a stale region of the watch has no view. A story in `crates/gateway/src/mirror/tests/departures.rs` should show the bug first, with a destination that is loaded after the picture's tick.

**In the tests.** The outsider can fail by this until it is fixed.
