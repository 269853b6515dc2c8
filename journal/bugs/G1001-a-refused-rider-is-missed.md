# G1001. A command misses the rider of a vehicle that a closed border keeps refusing

**State:** fixed

**Found by.** Two testers of the core, on real processes.

**How it showed.** A bus stood at a closed border, at speed 10, and the neighbour's servers were paused for up to 0.4 s at a time. With a timeout of 3 s, about half the commands for its rider ended as `unknown`, and none for the bus. They applied later, once each.
With no fault, from a gateway 160 ms away, no command reached the rider at all: each call was held for five minutes of the exercise, and ended as `expired`. Format 9 misses the rider too.

**Cause.** A summary names the vehicle that leaves, and the vehicle that is back from a refusal, but in neither case its riders. So a client never sent a copy to wait for a rider in the source.
Each pinned copy raced the 20 ticks for which the rider is live, and always lost if the round trip was longer. The copies that waited did so in the neighbour.

**Tried first.** Taking an answer that the rider is crossing as a dated release, so that its next sighting at the source counts as a refusal. On real processes, 13 of 60 commands were still `unknown`, against 6 of 20.
A notice of such riders would treat them as their vehicle is, but summaries are hashed into blocks.

**Tried, and withdrawn.** Two things prove a return that no notice has shown: a search that finds the entity back in the source of its release, and `Missed` for a pinned copy in a region that had it before the pin. After either, copies waited for it in that region.
On real processes all 18 commands then applied, in under 1.3 s. But if the source halted just after the border had opened, 1 to 3 riders of 12 had a command end as `unknown`, where none did before.
And the outsider broke C4 in one run of four: under siege, 16 copies were `Missed` for an entity that had long been live in their region. By reading, such copies went on being sent to wait after the chase was over, and came after their `until`. That was not traced.

**Fix.** Those two proofs are back, [with what they lacked](../chase.md#what-answers-prove). A copy now waits for its list's whole life, so none comes after its `until`.
A copy that is `Awaited` where its entity was thought to be starts a search, and the wait is called off once the entity is seen elsewhere.

**Cost.** If the source halts between the border's opening and that call, the rider's command waits for it, as its vehicle's does ([K45](K45-a-command-waits-for-its-copy.md)).

**Tests.** `the_rider_of_such_a_vehicle_is_commanded_in_time` was expected to fail, and passes. `a_copy_that_waits_for_a_rider_is_called_off_when_its_border_opens` guards the cost.
