# Names, types, priorities and tags

## The problem

An entity had four kinds and one field of bytes, which was also its name. JSON that a simulator kept there became the callsign in TAK.
Nothing found "Engine 7", and a sample could only guess what mattered.

## Where a label is kept

| option | |
| --- | --- |
| a convention inside the attributes | No change to the protocol. But `set` would erase the name, and old bytes could be misread. Not built |
| a second order, for a spawn with a label | Loads, journals and keyed creations each hold a `Spawn`, so each would need two forms. Not built |
| **a field of `Spawn` and of the extras, marked by one bit** | Chosen. A blank label takes no bytes, so format 8's hashes and signatures stand. Rust programs that write a `Spawn` must add the field |

The limits are in the types, so no region, neighbour or checkpoint can hold a label past them. A list of commands with such a label does not decode, and
only a client that bypasses the types can make one. Eight tags of 64 characters would have put the longest release, a vehicle and 128 riders, just past
the 2 MiB that borders assume. So a tag has 32.

A priority is a word, since 1 is the highest in triage and the lowest in many programs. A load's `name` still goes into the attributes of a row
that has none, since programs written for format 8 read it there.

## Samples

Strict priority lets one agency empty every other's feeds, by calling all its entities critical. Strict turns among agencies drop one's critical
entities for another's parked cars. So priority rules, but each agency keeps half of an equal share. With 5,000 critical fires against
another agency's 7 high and 900 normal vehicles, a sample of 100 has 75, 7 and 18.

## Finding a name: no index

An index would cost every gateway memory for each name, and work for each changed entity. A scan was measured first, with 200,000 loaded and labelled
vehicles in four regions, in the development build on a busy machine. Each range is of three runs, of ten requests each for the gateway.

| | CPU |
| --- | --- |
| `/v1/entities/ID` | 3 ms |
| `/v1/entity?name=` | 10 to 12 ms |
| the map's search | 9 to 11 ms |
| a round for TAK of 2,000, which had all 200 of high priority | 34 to 35 ms |
| `baton where NAME` | 0.42 to 0.45 s, in 3.4 to 3.8 s of wall time |

So a scan costs about 40 ns an entity, and no index was built. It would pay if programs looked up names many times a second in worlds of millions.
`baton where` has no mirror, and downloads the regions. Servers could give it a hint, but a hint cannot show that a name is missing or that only one entity has it.

## Names in an event list

Looking a name up when its row is due would delay the row by a snapshot, find a misspelling only in mid-exercise, and could give another entity after a restart.
So names are settled when the list is read, from its own spawns and from genesis. The cost is that a list cannot name what another program spawns.

## The finer rules at format 10

Text is trimmed, and each run of white space becomes one space. Control characters, and anything past a limit, are refused.
An entity with no name goes by its attributes, if they are text: on one line, and cut to 64 characters.
In `held_bytes_max` a label counts as its text in UTF-8, 16 bytes for each tag, and 80 more, or 32 if the entity has a key or a report.

An entity must pass each test that is given. Text matches in any letter case, with `'` or `’`, and however its accents are encoded. A gateway takes up to 64 values for each test.

A feed, a layer or a view with a `limit` may have to leave some out, and [says how many](../docs/gateway.md#geojson-and-cursor-on-target). The sample stays the same from one request to the next. It takes, in this order:

1. `critical` and then `high`, with the agencies taking turns.
2. `normal`. Each agency's entities of each kind get an equal share, up to 1,000, and those with a name or attributes get one more. Within a share, up to 32 types take turns, or without types the first words of names, the longest first. The rest goes to fire and aircraft, and then evenly to the others.
3. `low`.

No agency's priorities can push another below half of an equal share, not counting its `low` entities. To have only the important ones, give `min_priority`.
