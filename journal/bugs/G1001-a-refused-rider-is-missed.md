# G1001. A command missed the rider of a vehicle that a closed border keeps refusing

**State:** fixed. Refusals that outlast a copy's wait are [G163](G163-free-for-only-a-moment.md)

**Found by.** Two testers of the core, on real processes.

**How it showed.** A bus stood at a closed border, at speed 10, and the neighbour's servers were paused for up to 0.4 s at a time. With a timeout of 3 s, about half the commands for its rider ended as `unknown`, and none for the bus. They applied later, once each.
With no fault, from a gateway 160 ms away, no command reached the rider at all: each call was held for five minutes of the exercise, and ended as `expired`. Format 9 misses the rider too.

**Cause.** A summary names the vehicle that leaves, and the vehicle that is back from a refusal, but in neither case its riders. So a client never sent a copy to wait for a rider in the source.
Each pinned copy raced the 20 ticks for which the rider is live, and always lost if the round trip was longer. The copies that waited did so in the neighbour.

**Tried first.** Taking an answer that the rider is crossing as a dated release, so that its next sighting at the source counts as a refusal. On real processes, 13 of 60 commands were still `unknown`, against 6 of 20.
A notice of such riders would treat them as their vehicle is, but summaries are hashed into blocks.

**Fix.** Two things prove a return that no notice has shown: a search that finds the entity back in the source of its release, and `Missed` for a pinned copy in a region that had it before the pin. After either, copies wait for it in that region (`Pursuit::unseen_return`).
That ends when a wait runs out, when a block or a search shows the entity elsewhere, or with a catch 70 ticks later. Only the choice of a route has changed, and a copy still ends by its own region's word alone.

**Cost.** A command for a rider whose vehicle has just been let in may first wait 70 ticks in the source, or for the source's return if that halts meanwhile.

A tester of the clients measured that on real processes. Twelve buses stood at a closed border, and each one's rider got a stream of `set` from a far gateway. The border opened, and once all had crossed, two servers of the source alone were paused for 25 s.

| | With the fix | Before it |
| --- | --- | --- |
| 150 ms away, speed 4, a halt 0.55 s after the opening | In two runs, 1 and 3 riders had one command `unknown` after 12.2 s | None in two runs. The longest took 1.0 s |
| 600 ms away, speed 1, a halt 2 s after it | 2 and 1 riders, after 14 s | None in two runs. The longest took 2.6 s |
| No halt | All applied. The longest took 1.8 s at speed 4, and 7.0 s at speed 1 | 0.8 s and 2.7 s |

From 150 ms or less at speed 1 there was no difference. Nothing was lost, doubled or out of order, and the rider's later commands went through. `Pursuit::route` prefers `unseen_return`, so a copy waits in the source, and only that region's word ends it.
This widens known issue K45. The fix stays, since the old bug needed no fault and lasted as long as the closure.

**Tests.** `the_rider_of_such_a_vehicle_is_commanded_in_time` and `a_distant_client_commands_the_rider_of_a_refused_vehicle` were seen to fail without the fix. `commands_follow_a_refused_rider_in_order_when_the_border_opens` guards the order.
