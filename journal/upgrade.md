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

## Waiting for every disk

Up to format 10, a founding could be signed without f disks of each group, and so undid a change of the clock that only they held (K7).

| option | verdict |
| --- | --- |
| Take only worlds that were paused. | A world that was killed could never be opened again. |
| Wait only if a disk that was read holds a pledge for a later change. | It would wait less often. But it needs format 8's rounds of pledges to be read again, and the file to carry them past a hostile agency. Not built. |
| Wait for every disk, going by the file's list of those that were read. | Any agency could add a server to that list, or take its schedule out again. |
| Wait for every server's signature on what its disk holds, unless the signers give it up by name. | Chosen. |

An attestation counts only if the founding's schedule is at least as late as the one that it names. A false one counts as none, so a liar can only get itself given up.

- **An empty folder** may be a disk that is not mounted. It counts only if its own agency gives it up.
- **A server that the last amendment replaced** still votes until its successor has taken over. It is awaited unless the furthest block is of the newest edition and every newcomer has blocks.
- **A newcomer with no disk** is attested as never started by the folder that has its key, since a world that was killed just then must open. It is awaited all the same if any attested disk has heard from it ([U1380](bugs/U1380-a-new-servers-disk-outside-the-folder.md)).

The old words of promise 212 were "An agency signs only one founding. Up to f servers of a group may come late or never." The second now takes `--give-up`, since it could undo a confirmed change.

## Beginning again

A hostile agency could show two drafts, and leave neither with a quorum (K24). It may complete one in secret, so nobody can simply sign the other. The manual had the agencies delete their marks, which left them open to that secret founding.

The way out is Paxos, with dates for ballots, because the signed record has a date and cannot gain a field. A draft may be begun again at a time T, and is then dated T or later.
An agency signs a second founding only if T is after the first one's date. A folder that joins notes T before it attests, and from then on refuses any founding dated before T. One that has upgraded a disk does not join.
Two quorums share an honest signer, so of two signed foundings the second was begun after the first one's date, and every server that was not given up refuses the first.

Joining takes `--begin-again`. Otherwise a hostile agency could send a fresh draft to one agency after the rest had upgraded, and that one would refuse their founding.

## One crate

`crates/upgrade` has the founding's file, the checks, the marks and the command's logic. The server keeps `store/stopped.rs`, which opens a store of any format and logs a founding, since that needs the store's private parts.
The signed record and its check stay in `protocol/src/clock/founding.rs`, because servers, clients and audits verify it as a world's first entry.

## Worlds of format 10

Three of that release's stored worlds are in the tests, with two that it made for a planned change of the clock and for a proven liar.
Plans that fall due cannot be stored, so two more were tried once: a paused world and a killed one, each with a change of speed and a pause some seconds ahead. The new program paused both at the very tick that the old one had named.

## Tests that changed in format 11

| test | change |
| --- | --- |
| `a_founding_that_may_be_signed_has_a_change_that_only_a_late_disk_holds` | It was expected to fail. It now demands that the late disk is awaited, and that its change is taken. |
| `test_three_agencies_can_upgrade_though_the_fourth_showed_them_different_drafts` | It was expected to fail, and demanded that the third agency sign the other draft, which no rule can allow. The same fault now ends in a running world, though the hostile agency has also completed a draft in secret. |
| `test_agencies_upgrade_without_one_that_comes_late`, `test_disks_that_a_signed_founding_does_not_cover_are_refused` | Each first sees the refusal, and then adds `--give-up`. |
| `a_survey_finds_the_schedule_and_a_tick_that_is_only_locked_and_writes_nothing` | It is two tests: what is found stays with the store, and that nothing is written moved with the survey. |
| `one_that_a_recorder_has_gone_on_with_is_closed_to_other_users` | Removed. It asked the library for what `baton record` does, and `privacy.rs` tests there. |

A second reader found each as strict. The test that a survey writes nothing now has a new disk, but `test_agencies_upgrade_without_one_that_comes_late` demands the same of a killed world of format 8.
For U1380, `a_replaced_server_is_awaited_while_its_successor_has_not_taken_over` has a disk attest that it heard the newcomer, where the caller said so.

## Trial runs

Two more upgrades ended in a world that stood as it was stored. In one, servers' keys and agencies' keys were in different folders, all disks began again while one signer completed the old draft, and the last round was killed at renames.
In the other, three agencies began again after the fourth had upgraded. They could not sign without giving it up, and took its founding once they had deleted the mark that the refusal names.

## What stays

- Format 8 kept no counter, so nothing shows that a disk is whole, and the upgrade does not vouch for it. A group of four with one server missing halts until its operators do.
- The founding's date is the word of whoever raised it last. Signers see it, and refuse one in the future, or one before the last ticks were due.
- A change of the clock that only given-up disks hold is undone, with a warning.
- A founding that was completed in secret and then abandoned still verifies. It can mislead an agency that was given up, or a client that has heard from no honest server.
