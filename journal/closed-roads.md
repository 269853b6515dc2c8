# Closed roads in SUMO

## The problem

In the Lithgow trial, police could not close a road: the map drew a shape of class `closure`, and no simulator knew of it.
`baton-sumo` had to pass closures on, and still give the same traffic when it is killed and started again.

## What is closed

All was tried with libsumo 1.28.

| option | what happened |
| --- | --- |
| Disallow the closed edges' own lanes | SUMO drops each vehicle that is to start there, and refuses to route one that is on it. A polygon over a suburb would delete its residents. |
| Disallow the junction lanes that lead in from outside | Built first (7a244598), and replaced: see below. |
| **Only change routes and add stops** | Chosen. SUMO's own checks stay on, and it drops nobody. |

- With barred junction lanes SUMO ends when a flow's next vehicle has a closed route. It is made and inserted within one step, so its route cannot be mended first. That took `--ignore-route-errors`, whose price a tester found:
  - With no closure at all, a scenario's own broken route stood for 300 s and was teleported, and a bus on a cars' lane was dropped. Both had been errors.
  - All 10 trips into a closed district (`--junction-taz`) were removed, and 10 people who were to drive there took no car.
  - A network with no junction lanes lost the vehicles that start on a closure's first edge, up to 6%.
- **A wrong guess:** the router went through closed junction lanes, which looked like a stale cache. It does so in a network whose file has no permissions at all. So the bridge gives a vehicle a huge travel time for the closed roads while it reroutes it, which works in every network.
- Routes and stops were at first rejected, because a rerouting device can turn a car into the empty road in the step in which it reaches it. So the device is held for a barred car within a step's drive of a gate, and for one that has been diverted. Every route whose id has changed is looked at again, and a car that is too near to brake is slowed by force.
- A line closes what it crosses, and each lane that is within 10 m of it once 15 m are cut from both the lane's ends. Otherwise a line along a street would close all its side streets.

## Those with no other way

A queue at the closure would block the exempt vehicles, and SUMO teleports whoever has waited for 300 s. So they park, with a stop whose length marks it as the bridge's. Nothing else is kept of a vehicle, so a saved state is enough.

## Restarts

The world keeps no erased shape, and the bridge hears of a change up to a quarter of a second late. So the world cannot say at which step SUMO had a closure. The bridge syncs that to a log in the state folder before it acts.
A second start then gives every vehicle the same place at every step, also from a saved state. That first seemed false, but the cause was loading a state in a process that had played before, which differs with no closure too.

SUMO does not step while the closures are unknown, or it would catch up through them. The exception is after 5 s with a region down, since that may be the one that keeps them.

## A test from outside

- "emergency vehicle" exempted every vehicle, silently, since `vehicle` is also Baton's kind. It now does so only by itself. "fire" exempted nobody, silently, and now gets the warning.
- With `--mesosim` the bridge crashed as a closure was lifted. That model cannot resume a stop, so it now closes nothing, and says so.
- 45 variants of a closure's file were read alike, or refused with the cause.
- 60 more random runs of the second design, with 500 trips each that set off at full speed: all were inserted and arrived, none passed a closed gate, and none collided.

## Figures

The second design, on Lithgow's network with 2,000 cars and 59 edges closed, in CPU time, one run each: closing took 1.4 s against the first's 1.7 s, and each later step 4.9 ms against 0.6 ms, beside SUMO's own 37 ms.
The figures below are of the first design.

- 60 random runs on grids, with 1 to 3 lanes, lights, sidewalks, rerouting devices and 22 changes of three overlapping polygons: no car passed a closed gate, and every run ended.
- Lithgow's network (51,178 edges) with 7,000 cars, in CPU time on a busy machine. The network is read at the first closure.

| | a polygon closes 194 edges | it grows to 380 | each later step |
| --- | --- | --- | --- |
| SUMO's router for every vehicle | 23 s | 59 s | 102 ms |
| first a short search back from the destination | 8 s | 26 s | 2 ms |

A search that fails covers the whole network, and most vehicles with no way are bound for the closure itself. What remains is mostly SUMO's router, at 18 ms a detour. SUMO's own step took 430 to 590 ms.
