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

**Edits.** A number is moved by one or two, set to an extreme, or taken from another message. A run of fields is spliced in from a message that has a run of the same widths. A part is left out, doubled, or repeated up to 65,536 times.

**Habits.** Most harm takes persistence, so a liar keeps to each lie for 0.2 to 30 s. A habit withholds, delays, repeats, changes or contradicts one kind of message, for all receivers or for some. It changes like messages alike, or differently for each receiver, or anew each time.
An *outburst* replays or makes up messages, on a timer or whenever some kind is heard. Each kind gets habits at the same rate in time, so rare kinds are not drowned by votes. Each liar leaves most kinds alone, and half of those in worlds with pauses wait for a pause.
The inputs of the liar's own blocks are changed in the same way before they are executed, which gives true blocks that no honest leader would make.

**The forger** is the only part that knows types. It hashes outlines, agendas and stretches again, signs votes and testimony with the liar's key, and has the liar vote for whichever block it showed to each receiver.

**Worlds.** f servers of one group lie, mostly with its first leader, and so do others where their groups have room. So they are mates, neighbours, seats of the council and clients' servers at once. Two newcomers in five lie too. One world in five has f = 2.
Three in five have a clock, with pauses of up to 20 s, and nearly two in five have amendments. In three seeds of four the liars are the only fault, and they never stop. The fourth has a storm as well.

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
