# Ready-made bridges

**The problem.** With [position reports](reports.md) a simulator could move the world, but each agency still had to write its own glue, and get clocks, restarts and coordinates right. A gateway's TAK feed only listened, as a TAK server does, so the two needed a relay.

## Where a bridge runs

| option | verdict |
| --- | --- |
| options of `baton gateway` | No. DIS has no authentication, and a panic in its parser would end the process that all the agency's tools use |
| programs that call a gateway | For SUMO, since libsumo is a Python module. For TAK it would have meant a second copy of the events' XML, or a relay |
| `baton bridge`, with a gateway's mirror inside and no server | For DIS and TAK. It shares the filter, samples, events and TLS. It costs one more mirror, and the agency's key is in the process that reads the packets |

## No bridge keeps state

A file of what was sent would be one more thing for a crash to leave half written. Keys make every row safe to repeat, and the world itself shows which keys are left.

SUMO's time is the exercise's plus an offset. We thought of keeping that offset in a tag on each car, so that "from now" would survive a restart unaided. A restart while no car was on the road would then have begun the scenario again, in silence. So the offset is fixed unless it is given.
The price is a replay. After 75 s of the run below, a restarted bridge took 110 s to come within 10 s of the present, since SUMO alone needed half of real time or more. SUMO's saved states shorten that. Our first advice left out `--save-state.transportables`, and lost the pedestrians.

## Echoes

Dropping only our own site and application is not enough: two agencies' bridges on one network would each take in what the other sent, without end. So all bridges use one mark.
We first meant to put it in the dead reckoning's spare bytes, but `dis-rs` does not keep those, so a relay may not. The alternative type is a field that every library keeps. For TAK the mark is the `uid`.

## What others' programs do

- opendis 1.0 sends a length of zero and exercise 0 unless its user sets them. It asks for NumPy 1, and works with 2.
- `dis-rs` 0.14 ignores a PDU's length, stops in silence at a bad PDU of a bundle, pads a marking with spaces, and cannot write one of over 11 bytes. So the bridge cuts bundles itself.
- taky 0.10 drops `opex` from all that it passes on. The remarks now say `EXERCISE.` too.
- SUMO dates a state by the step's beginning, and its angles are from the grid's north, which is 1.6° off at Lithgow. At 14 m/s that would be 0.4 m in a second.

## Figures

All are from a dev build on a 32-core machine that others kept at a load of 40 to 90, with four servers.

**SUMO.** 24,000 cars took random walks on Lithgow's roads, in 16 regions, at two steps a second for 390 s. The network had no lanes inside junctions, and drivers acted once a second. With such lanes and twice a second, SUMO alone took 0.36 to 0.45 s a step there, and fell ever further behind.
The gateway was killed four times and the bridge twice, each once in the middle of the first spawns. Thirteen snapshots, taken while the bridge kept up, were held against a second run of SUMO.

| | |
| --- | --- |
| entities and keys, in every snapshot | 24,000, with the ids of the first |
| median error at the snapshot's own tick, so with a report's delay | 0.23 to 0.57 m |
| p99, and the worst | 9 to 17 m, and 69 m. Cars jump across junctions in such a network |
| CPU for a step | 0.17 to 0.25 s in SUMO, and 0.11 s in the bridge's Python |
| the gateway | 0.19 cores |

A second run got 0.39 cores for the bridge, where it needs 0.66. It fell 30 s behind, still with 24,000 keys, and was given up.

**DIS.** 200,000 PDUs for 20,000 entities came in 21 s. All were taken, for 16 µs of the bridge's CPU each, spawns included. **TAK.** taky passed on 2,000 entities every two seconds.

**Fuzzing.** Five minutes of TAK's stream, or 3.4 million inputs, found nothing. DIS's target found [G500](bugs/G500-dis-parameters.md) after 7.1 million, and after the fix nothing in 5.1 million more.

## Not built

`.p12` files are not read, nor TAK's protobuf, nor a server without TLS. No phone, no official TAK Server and no commercial DIS simulator was tried.

## The finer rules at format 10

**The clock.** The other side is taken to move in wall time, so a velocity that comes in is divided by the clock's speed. In a pause the newest packet of each thing is kept for the resume, and nothing times out.
After a halt, an outage or a refusal, the bridge reports each thing's newest state until the world has it.
An id that is used again after its removal gets a new entity.

A bridge needs nothing on disk but its world and key, and may be killed at any moment. All that it saves is the world's [amendments](../docs/amending.md), if it may. When it is started again, or wakes from a stall, the things that it hears keep their entities.
A packet that waited out a stall goes on from when it came. The kernel tells that of a PDU. A TAK event goes by its `time`, and the error that its clock has shown, if that falls within the stall.

A multicast group also needs `--interface`, which is this machine's address on that network. To hear broadcasts, listen on the network's broadcast address, or on `0.0.0.0` if a simulator on this machine shares the port.

| | in | out |
| --- | --- | --- |
| id | the key `dis/SITE:APPLICATION:ENTITY` | `--site` and `--application`, or 47728 and your agency's place in the world from 1, and a number that seldom changes with a restart |
| marking | the name | the name's first 11 characters, with `?` for what is not ASCII |
| type | An air platform is an aircraft, any other a vehicle, a life form a person, and smoke is fire. The type is one of the words on the right, or else as `1:2:13:0:0:0:0` | by a type of that form, or by `ambulance`, `fire engine`, `bus`, `truck`, `train`, `boat`, `helicopter`, `plane`, `drone` or `smoke`, or else by the kind. The force is neutral |
| motion | Place, velocity, heading, and height above the ellipsoid. Acceleration, pitch and roll are not kept | The same, with the velocity times the clock's speed. A rider has its vehicle's altitude, and an entity with none is at `--ground-m` |
| when | the newest in each tick | within 0.2 s of straying by 1 m or 3°, and at least every 5 s |
| gone | when it is deactivated, or after 12 s of silence | it is sent as deactivated |

When the bridge starts, and whenever the clock stops or starts, every simulator is sent Stop/Freeze or Start/Resume. In a pause entities are sent as frozen, and so are those of a region that is not being heard from.
The bridge obeys no such PDU. It knows what a bridge has sent by the alternative type, which ends in `186:112`.

**Out,** the events are those of the gateway's feed. Each has `opex="e"`, for an exercise, and since some servers drop that, its remarks begin with `EXERCISE.`

**In,** the key is `tak/UID`, the name is the callsign, and the type is the event's. `point` gives the place and altitude, and `track` the course and speed.
An entity is removed when its event is stale, which is no later for a sender whose clock is ahead, or when it is deleted with `t-x-d-d`. After a restart, one that is not heard of goes in five minutes.
A thing goes on for 15 s of wall time from its event, and then stands. A deletion counts whatever its `time`, and a newer event counts even if it is stale when it comes.
An event that the server repeats, as taky does to each new link, changes nothing. For a bridge that is started again, the world keeps a tombstone of each deleted marker, and the bridge asks for one before it shows a new thing. Both count against `records_max`.

**Events count in the order in which they come,** whatever their phones' clocks say. One is `late` only if it has been heard before, or if it was overtaken.
An event does not say which phone sent it, so the bridge takes these for overtaken:

| event | its `time` is before that of the thing's last event, and |
| --- | --- |
| a position | by under 5 s. Or both are a machine's (`how="m-…"`, and not a fire), and came within 5 s |
| one that went stale on its way | always |

| type, for any affiliation | kind |
| --- | --- |
| `a-.-G`, `a-.-G-U…` | person |
| `a-.-G-E…`, `a-.-S…`, `a-.-U…` | vehicle |
| `a-.-A…` | aircraft |
| `a-.-X-i-f…` | fire |

### What an entity gets

| | |
| --- | --- |
| key | `sumo/vehicle/ID` or `sumo/person/ID`. The bridge removes every other key of its agency that begins with `sumo/`, so give a second bridge another `--name` |
| [label](../docs/labels.md) | Its name is SUMO's id, and its type the vehicle class, such as `bus`. Its priority is `low`, but for the classes `emergency`, `authority` and `army` |
| place | By the network's projection. A network with none is put 100 m east and north of the world's corner. What leaves the world is removed until it comes back |
| motion | SUMO's speed and angle, at every step. A report that the last one foretells within `--tolerance-m`, or 0.25 m, is left out |
