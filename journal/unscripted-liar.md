# A liar that knows no script

## The problem

Testers with one server's key found ten ways to halt a group, frame a server, fill a disk or move the clock. The lab's thirty scripted liars and 50,000 seeds had found none, because each tells only the lie that somebody thought of.

## The design

The seeds from 10^15 on have liars that know no script, after ByzzFuzz. The code is in `lab/simulator/src/unscripted`, and the added demands are in `judge/harm.rs`.

```sh
baton-lab simulate --seeds 1000000000000000..1000000000001000
baton-lab simulate --seed 1000000000000007 --log info    # shows each habit as it is taken up
```

**Fields.** Borsh reads one field at a time. So a message's own decoder, given a reader that takes notes, cuts it into fields. The same decoder finds the parts of a list: a part is what can be taken out if the length is one less.
After an edit the decoder is run again, and whatever it asks for that is not there is made up, mostly from fields of the same width in true messages. That also makes up messages of kinds that the liar has never seen. A new kind or field needs no code.

**Edits.** A number is moved by one or two, set to an extreme, or taken from another message. Numbers that differ between messages of one kind, such as heights, are chosen more often. A run of fields is spliced in from a message that has a run of the same widths. A part is left out, doubled, or repeated up to 65,536 times.

**Habits.** Most harm takes persistence, so a liar keeps to each lie for 0.2 to 30 s. A habit withholds, delays, repeats, changes or contradicts one kind of message, for all receivers or for some. It changes like messages alike, or differently for each receiver, or anew each time.
An *outburst* replays or makes up messages, on a timer or whenever some kind is heard. Each kind gets habits at the same rate in time, so rare kinds are not drowned by votes. Each liar leaves many kinds alone, unless they have not been sent for 3 s, and half of those in worlds with pauses wait for a pause.
The inputs of the liar's own blocks are changed in the same way before they are executed, which gives true blocks that no honest leader would make.

**Learning.** A server ignores a sender for 0.5 s after a false message, and a client for 5 s, which hides all its other lies. So the simulator tells a liar which frame that was, and four liars in five give the habit up.

**The forger** is the only part that knows types. It hashes outlines, agendas and stretches again, signs votes and testimony with the liar's key, and has the liar vote for whichever block it showed to each receiver.

**Worlds.** f servers of one group lie, mostly with its first leader, and so do others where their groups have room. So they are mates, neighbours, seats of the council and clients' servers at once. Two newcomers in five lie too. One world in five has f = 2.
Nearly four in five have a clock, with pauses that often last until the healing. Nearly half have amendments, which mostly wait for a pause. In three seeds of four the liars are the only fault, and they never stop. The fourth has a storm as well, without scripted lies.

### Options that were not built

| option | why not |
| --- | --- |
| a mutation for each kind of message, as in ByzzFuzz | It would again cover only what its author thought of, and 35 kinds would need upkeep. |
| Borsh's schemas | They need a derive on every type of the product, and several types have encodings written by hand. |
| changing raw bytes | `lab/fuzz` does that. Nearly all such messages fail at the decoder or at the first signature. |

## What the judge demands

All that it demands of other seeds still holds, but for changes of leader. That includes no fork, no evidence against an honest server, no amendment or takeover that the operators did not make, no change of the clock without its motion, and the bound on what a server holds for others.

| demand | where |
| --- | --- |
| The council's log convicts no honest server. | every seed |
| No honest server hashes for more than 90% of a core, or holds more than 120 MiB and 4 MiB a replica for each liar. | every seed |
| No replica has more blocks without ticks than their pace allows. | every seed |
| No region stands for 5 s while a tick is due. | no storm |
| The council renews the lease, and decides each signed motion within 10 s. | no storm |
| Regions adopt an amendment within 10 s, also in a pause, until a liar is given a seat. | no storm |
| No read fails, or takes over 6 s, and no client blames itself for a server's silence. | no storm |
| The clock never leaps, and no tick is early, unless a pause or a change of speed was decided late. | no storm |

## Its power

The aim is to find seven of the ten bugs, each with its fix taken out. **It finds two.** No seed or lie was written for any, but the shares of worlds and edits were tuned with these bugs in view.
The fixes were taken out by the edits below, behind a switch in one build, and not by reverting their commits. The last six were planted together. Each seed that is counted as a find passes without its bug.

| bug | what was taken out | seeds that fail |
| --- | --- | --- |
| a client blames itself ([G3006](bugs/G3006-a-liar-made-a-gateway-blame-itself.md)) | One sender is enough for that. | 10 of 100, first at 5 |
| disks fill in a pause ([C3003](bugs/C3003-a-liar-filled-disks-in-a-pause.md)) | The whole pace. That is easier to find than the real bug, which had rations to get round. | 1 of 600, at 301 |
| a halt and a false conviction ([C3000](bugs/C3000-a-refusal-outlived-its-height.md), [C3001](bugs/C3001-an-honest-proposer-was-convicted.md)) | Places are compared by parent alone, and a refusal is kept. | 0 of 1,700 |
| a leader blocks its replacement ([C3004](bugs/C3004-a-leader-blocked-its-replacement.md)) | An overdue adoption may be left out. | 1 of 1,700, at 452. It is no find: it also needed [C3450](bugs/C3450-a-liar-put-off-a-second-reconfiguration.md), and passes since that was fixed. |
| true reads fail ([G3005](bugs/G3005-a-reader-took-a-block-without-ticks.md)) | Readers take a header without ticks. | 0 of 1,700 |
| a neighbour halts a group, and fills its memory | A stretch may have any number of empty batches, which are counted short and hashed for nothing. | 0 of 1,700 |
| a liar races the clock | One server's word proves an overrun. | 0 of 1,700 |
| a newcomer stops the council | Every agenda carries the handover. | 0 of 1,700 |

The two that it finds are in `lab/planted/unscripted.toml`. Why it misses the others is an estimate, from counting its habits in 60 seeds:

- **C3000, C3001 and C3004 are within its reach, but rare.** Only 14 of 4,962 habits changed its own outlines, and 3 a block that adopts. Each needs one certain edit of those, by a leader, in a pause, so perhaps one seed in some thousands finds them. More habits for what a leader proposes should come first.
- **G3005** needs a commit from a mate's message and an empty list of events in one answer. The forger does not match events to a header, and the judge would not notice a stream of the newest blocks that hangs.
- **A neighbour's load** cannot reach the shares. A liar's messages grow by 16 MiB in all, and only hashing counts as work.
- **The clock's race** needs a whole group whose clocks are fast, which no world has.
- **The newcomer** must change its word as the proposers take turns. Habits have no such aim.

Learning raised the finds of the missing pace from 1 seed to 5 in the first 600 or so. The later shift to worlds with amendments, in which the judge allows more blocks, took that back to 1. So the tuning is not settled.

## With the fixes in

The 1,900 seeds from 10^15 + 1,000,000 on all pass. The aim is 50,000. A seed takes about 1.2 s of a busy core, so those would take 17 core-hours. `make test` runs the first 32.

The first 1,400 or so, with earlier forms of the liar, had these failures. The product's one fault, C3450, came to light through the planted seed 452.

| failure | cause | remedy |
| --- | --- | --- |
| A read timed out after 2 s. | The client itself waits up to 2 s for a roll call, and a liar can cost time at each step. The two reads were not traced further. | These seeds give a read 6 s. |
| A motion was stale. | The director's long pause could shorten its wait before the next motion. | It no longer does. |
| A tick was early. | Two liars held a pause up for 1.5 s, and it had less notice than that. | The demand holds only if no change was late. |
| A motion was never decided. | It was sent once, while the council was changing, perhaps to a single seat. | Worlds with amendments send it to all. |
| A group stayed halted with the default settings. | A former liar had signed what its disk lacked, and the operators took it for sound, so they vouched for no doubtful disk. | They treat it as they do a twin. |
| A server had stopped its clock. | It had had no seat, and so no peers, until a moment before. | Only those that have always had a seat must run. |
| A scripted liar panicked. | It overheard a region that does not exist. | These storms have no scripted lies. |

## What is not there yet

Roles:

- The liar's agency as a client. It sends no request, and signs no command, motion, petition or filing with the agency's key.
- Twins under the same wrapper. Liars are split in two only by a storm's fault, and then tell no other lie.
- Collusion. At f = 2 each liar draws its own habits, and neither signs for the other.
- A gateway or a recorder as the victim. The clients are bare sessions.

Messages:

- It sends only plain frames, so the packed form and its decoders get no lies.
- What travels as a string of bytes is cut, repeated or changed at its start, but not opened: batches, lists of commands, events, runs, excerpts and chunks.
- The forger signs no absence, no vote inside a certificate or a proof, and no testimony inside an agenda. It does not hash a whole block, or a client's block, again.
- No part of more than 160 fields is found, and only the first four parts of a list.

Checks:

- Work other than hashing, and any share but the whole 90%. The check of work has never been seen to fail.
- True memory. It goes by the server's own count, which was the very thing that was wrong for early bytes. The check against 120 MiB has never been seen to fail either, nor has that of the council's convictions.
- The bytes on a disk. It counts only blocks without ticks.
- Needless changes of leader, and a liar that keeps the lead.
- An honest server's retirement is noticed only as a takeover that the operators did not expect, in the few worlds that have a standby.
- Worlds whose agencies change, long storms, and links that are smaller than a world needs. `--mixed` draws none of these seeds.
