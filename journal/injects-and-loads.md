# What enters the world from a file

## Loads go into genesis

Nothing commits before the start, so entities that are to be there at the start cannot be spawned.

| option | why not |
| --- | --- |
| Queue spawns, and apply them in the first ticks | nobody can see or check the world before it starts, and 300,000 spawns took 14.7 s, during which the exercise is running |
| Let the clerk build genesis from everyone's files | the clerk could put anything in anyone's name |
| **Each agency signs its load, and everyone builds genesis from the same loads** | chosen. It costs a new world id for each change, so loading must come before the disks are made |

A load is signed for the world with no entities, because the final id depends on every load. It has no field for an entity's agency, so there is nothing to forge but the signature.
`baton check` builds genesis again and compares ids. Before this, it accepted any genesis whose hash matched the world file.

## An inject is written down before it is sent

A restarted client draws a new id, and would light the same fire twice. Two ways out were weighed, and only the second was built.

1. Give each command a short life. After a crash, wait until it has expired, read every region's blocks, and send a new command if none has the answer.
   That needs no change to the client. But any halted region, anywhere, then blocks the row.
2. **Send the very same command again**, under the client id in the journal. The regions' own records make the copy harmless, and a command that never left applies at once. Blocks are read only
   if the answer is `Replayed`, `Retired` or `Expired`, and then the search ends at the first region that has the answer.

The design had rows sent ahead with `valid_from` at their tick. We send them when the tick is due, and accept a tick or two of delay. A command that is sent ahead lies in the mempools of 3f+1 agencies,
and if a pause falls between, it lies there all night.

One case cannot be settled: the player dies with a row under way, the servers drop those blocks, and nobody has a recording. The row is then reported as unknown, and is not sent again.

## What failed

The first importer read every column of a Parquet file. A layer with an interval in a column that we do not even use made the library's row reader panic. Only the known columns are read now.
