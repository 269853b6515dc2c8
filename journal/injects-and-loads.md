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

## The finer rules at format 10

The list may be [CSV or a workbook](../docs/files.md). In a spreadsheet, format `time` as `[h]:mm:ss`, and `number` as text. A bare number other than 0 is refused as a time, and so are `9:30` and `9:30:00 AM`.
A list with no `cue` is refused if a column with a name like it, such as `cues` or `on cue`, has any mark or word but no, or if one with no name says `yes`.

A place is in metres, as `900,500`, or in degrees, as `150.11E,33.49S` or `lon=150.11,lat=-33.49`, in either order. Two bare numbers are always metres.
A [name](../docs/labels.md), as in `drive 'Engine 7' --to 900,500`, stands for the row above that spawns it, or else for your entity that had it when the world or branch began. A later change of name does not alter that.
In a branch, a name that nothing has at the start keeps the meaning that it had for the parent's player. If another entity has taken it, the row is refused, with both ids.
A bare number is an id, and is refused if it is also the name of another of your entities. Write `name=7` or `id=7`.

Text with spaces needs quotation marks, straight or curly. A mark inside a word, as in `O'Hill's`, is part of it, and so is a quotation within a quotation.
A list whose journal was begun in format 8 keeps that format's rules: a bare number is a tick, and its commands are split as by a shell.

The whole list is checked before anything is sent, and a bad row is named by its file and line. A quotation mark in a cell, such as a ditto mark, is written as CSV demands: `""""`. A list commands only its own agency's entities and regions.
A row leaves when its tick is due, and so applies a tick or two later. The report has the tick and the exercise time at which it really did, and the wall time at which that tick was due.
A region that was halted or behind played the tick later than that, at a wall time which no block records.
Nothing leaves during a pause. Rows whose time has passed, because the player was down, are sent at once and in order: a row waits for the end of the earlier rows that command
the same entity, board it, or close the same region. The order is that in which their times came and their cues were given, whichever was later, and then that of the list.
A row waits while no region has come within five seconds of its time. One that an outage overtakes is sent again after the resume, and applies when its tick comes round.
A row that is under way is not given up after five minutes, as a gateway's command is: the player sends it until it has an answer. To add or change rows, stop the player, edit the list and start it again. A row that was skipped is played if it has been mended, and needs a new cue if it has one.
A cue is for one number and one command in one world: if any of those changes, give it again. A list is refused if a row that was played seems to have been given another number.

Each copy of a command is synced to `injects/AGENCY/journal.jsonl` in the world's folder, with its region, before it is sent. [Only one is outstanding](../lab/spec/region.md#3-commands) at a time.
So a player that was killed reads what came of the row from that region's certified blocks, and sends it anew if nothing did, which can take five seconds to be sure of. Other rows go on meanwhile.
Keep that folder, and play from one machine only. If a sync fails, the player stops. Each start writes the journal anew, so that it acts on no line that the disk may lack.

Servers keep blocks for at least `keep_ticks`, which is two minutes by default, and [longer if they have room](../docs/operating.md). If the player died with a row under way and stays down for longer, give it `--recording kept`, where it looks
for the answer too, and for its wall time while no server answers. If it can find the answer nowhere, it reports the row as `unknown`, does not send it again, and in the end exits with 3. A later start with `--recording` looks again, and plays the rows that were skipped for it, unless another row has commanded its entity since. Without a recording, look at the map, and add the row under a new number if you need it.
