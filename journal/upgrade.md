# Upgrading a stored world

Format 8 was the first to be released, and its manual said that a new format needs a new world. Format 9 replaces the clock,
so it had to open what users had stored: world files, keys, disks, recordings and journals.

## One number had three meanings

`FORMAT` was in the charter, on links and on disks, and the world's id hashes the charter. So raising it made every world another.
Now the charter's number means the format in which the world was made, and links and disks have the program's own.

Format 9 only adds to what is stored or signed. So each region's chain and locks simply go on, and Tendermint's safety carries over.
The first design had each region seal its old chain and hand over to a new one, with an estimated 5,400 lines kept to read format 8. It was not built.

## Recordings

| option | verdict |
| --- | --- |
| Append, and leave the first line at 8. | The release would take the first new entry for damage. |
| Go on in a second file. | The release would audit half of the exercise and call it whole, and so would anyone who copied one file. |
| Append, and raise the first line to 9. | Chosen. No entry is touched, and a recorder writes that sector again at every sync anyway. The release refuses the file, and says why. |

The test that flips every byte of a recording then failed: 8 and 9 differ by one bit, and both are read. From format 9 on, the preamble's CRC covers the number.

## The founding

A world of format 8 has no council, and in a pause no group commits anything that could start one. So the agencies sign its first entry by hand.
Two such entries would be two clocks. So it takes as many agencies as a quorum of the council, and each signs only once. A mark beside its key holds the record that it has signed.

The first plan was that one agency drafts, and the others check and sign. That can jam for good: two sign a draft, the other two have a later amendment
and refuse, and the first two may sign no other. So the record first goes round unsigned, and is raised to each disk. Nobody signs until it covers all but f disks
of every group. Those include an honest holder of every tick that was served. The cost is a third round.

- **The last tick may be only a lock.** A commit is logged after clients hear of it, so the furthest tick is taken from locks too.
- **The tick comes with its certificate,** and the schedule with its signatures, so the agency that drafts cannot move the clock alone.
- **A region may be a night past a pause.** Levelling would have the whole world play that night, so over a lease it needs `--level`.
- **A disk is marked last.** The founding is logged first, with the disk's leave to vote in the council. No new server starts before the mark, so a repeated run knows that the disk has never voted there.
- **A blank disk gets no vote,** and the upgrade's flush skips sequence numbers as a start does. Otherwise upgrading a backup would hide that it is one.
- **`--check` reads through a disk that keeps its writes in memory,** because opening a log writes its last flush again.

## What was checked

Eight worlds that the release stored open whole and play on, in about 8 s each. A ninth has a region 200 ticks past a pause.
One upgrade of four disks is killed before each of its 112 system calls that write, sync, rename or remove, and is finished by the next run.
The store's own test does the same with power losses and torn writes.

## What stays

- Format 8 kept no counter, so nothing shows that a disk is whole, and the upgrade does not vouch for it. A group of four with one server missing halts until its operators do.
- One hostile agency can jam the founding, by showing different drafts to agencies that do not compare ids. The way out is a branch.
- The founding's date is the word of whoever raised it last. Signers see it, and refuse one in the future. An early date would shift the times of the last ticks, by at most a lease.
- A change of the clock that only late disks hold is undone, with a warning. At most f servers of each group can have it.
