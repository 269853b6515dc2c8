# M220. A seat of the council took each of its own votes for a pause of its server

**State:** fixed, before any release had it

**Found by.** The simulator, in a calm world.

**How it showed.** In seed 10502007085 a lying leader named a list and never sent it. Its mates would have given up after 0.9 s, and were still waiting after 2 s, when a client's read timed out.

**Cause.** A sealed vote sets the councillor's alarm to the moment 0, which means at once. The node keeps its earliest alarm as the time since which it has had work, so in its next step it found that it had been held up since it started.
A server that has been paused gives every leader its time afresh, and tells its mates, who then allow more. That happened at each entry: every 10 s by default, and every 0.8 s in that world.

**Fix.** No alarm counts from before the end of the step that set it, whichever part of the node it comes from.

**Tests.** `a_seat_does_not_take_its_own_vote_for_a_pause_of_its_server`, and the seed.
