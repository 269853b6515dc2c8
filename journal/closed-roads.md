# Closed roads in SUMO

## The problem

In the Lithgow trial, police could not close a road: the map drew a shape of class `closure`, and no simulator knew of it.
`baton-sumo` had to pass closures on, and still give the same traffic when it is killed and started again.

## What is closed

All was tried with libsumo 1.28.

| option | what happened |
| --- | --- |
| Disallow the closed edges' own lanes | SUMO drops each vehicle that is to start there, and refuses to route one that is on it. A polygon over a suburb would delete its residents. |
| Only change routes and add stops | Not built. A rerouting device can turn a car into the empty road in the step in which it reaches it, before the bridge looks again. |
| **Disallow the junction lanes that lead in from outside** | Chosen. Those inside drive out, the roads' own permissions are not touched, and SUMO itself enforces it. |

- Without `--ignore-route-errors`, SUMO ends when a flow's next vehicle has a closed route. It is made and inserted within one step, so its route cannot be mended first.
- **A wrong guess:** the router went through closed junction lanes, which looked like a stale cache. It does so only in a network whose file has no permissions at all, such as one from `netgenerate`. There the bridge gives the vehicle a huge travel time for those roads while it reroutes it, and switches its periodic rerouting off.
- A network with no junction lanes has the first closed edges disallowed instead, and loses the vehicles that start on them, which was up to 6% in the runs below.
- A line closes what it crosses, and each lane that is within 10 m of it once 15 m are cut from both the lane's ends. Otherwise a line along a street would close all its side streets.

## Those with no other way

A queue at the closure would block the exempt vehicles, and SUMO teleports whoever has waited for 300 s. So they park, with a stop whose length marks it as the bridge's. Nothing else is kept of a vehicle, so a saved state is enough.

## Restarts

The world keeps no erased shape, and the bridge hears of a change up to a quarter of a second late. So the world cannot say at which step SUMO had a closure. The bridge syncs that to a log in the state folder before it acts.
A second start then gives every vehicle the same place at every step, also from a saved state. That first seemed false, but the cause was loading a state in a process that had played before, which differs with no closure too.

SUMO does not step while the closures are unknown, or it would catch up through them. The exception is after 5 s with a region down, since that may be the one that keeps them.

## Figures

- 60 random runs on grids, with 1 to 3 lanes, lights, sidewalks, rerouting devices and 22 changes of three overlapping polygons: no car passed a closed gate, and every run ended.
- Lithgow's network (51,178 edges) with 7,000 cars, in CPU time on a busy machine. The network is read at the first closure.

| | a polygon closes 194 edges | it grows to 380 | each later step |
| --- | --- | --- | --- |
| SUMO's router for every vehicle | 23 s | 59 s | 102 ms |
| first a short search back from the destination | 8 s | 26 s | 2 ms |

A search that fails covers the whole network, and most vehicles with no way are bound for the closure itself. What remains is mostly SUMO's router, at 18 ms a detour. SUMO's own step took 430 to 590 ms.
