# M70. A server that alone saw the world move kept it from being resumed

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seeds 3000070003073 and 3000000900165 one server of a group was dead after an outage, two were interrupted, and the fourth was not.
The region stalled, and `resume` lacked its 2f+1 until `outage_s` had passed once more.

**Cause.** A server's own lock counted as a sign that the world moves. But votes that are delayed, or that a liar hands out, can give a lock to one server alone, and its mates rightly believe only f+1 agencies.

**Fix.** It sets its own sighting aside once contacts of f+1 agencies have gone on saying for two seconds that they are interrupted, and it has seen nothing move meanwhile. What f+1 witnesses say still counts.
It goes on telling what it saw, so if another witness turns up the others go on, and so does it. One agency is too few, and a server that was out alone learns better within a round trip.

**Cost.** Such a server is interrupted two seconds after its mates have told it. No message has changed.

**Tests.** `a_server_that_alone_saw_the_world_move_joins_an_interruption_and_its_resume`, `one_agency_and_a_server_that_is_just_back_cannot_talk_a_witness_into_an_interruption`.
Later changes have altered the course of both seeds, so they no longer show it. With this fix alone on 3c8ded8 the first passes: the fourth server stops 4 s after the healing, and the world is resumed.

**Attacked.** A liar and a deaf server could briefly interrupt a sound group in a world that was far behind and slow, which is [M82](M82-slow-world-interrupted.md).
By reading, no acknowledged write can be given up so, since a server still stops no earlier than its own locks. A liar that stalls its group beside a deaf mate, which is f+1 faults, can have such a world interrupted after two seconds.
