# What has been recorded

**The problem.** Servers worked out what was recorded from the receipts of the [recorders](named-recorders.md) that were listed, and a receipt has a last tick but no first.
So a drop or an expulsion lost ticks ([R3100](bugs/R3100-a-drop-gave-up-unrecorded-ticks.md)), and so did `--from` ([R3101](bugs/R3101-a-late-recorder-signed-for-ticks-it-lacked.md)).

**The rule** is in `protocol/src/recorders/bequests.rs`. `Recorders::recorded` gives each region's tick, which outlives any recorder. A recorder signs only for ticks that join on to it.

Only the chosen designs were built. The others were thought through.

| question | chosen | the others |
| --- | --- | --- |
| Where is the tick kept? | In the receipts, and in a bequest once the recorder that signed has left. A bequest is shorter than the listing that it replaces, and goes when another has signed for as much. | A tick for each region takes 16 KB of every entry at 4,096 regions, and needs a migration. Runs of regions are short, but a drop could lengthen the list, which a hostile agency may have filled. To inherit at the naming misses a recorder that was named earlier and never ran. |
| Who checks that a receipt joins on? | The recorder, against a certified entry. An old entry only makes it sign for less. | A first tick in the receipt was the first plan. It is the same recorder's word, so the council would learn nothing. One tick for all regions never joins a region that has halted before it. |
| What counts as a late start? | Only what `--from` left out, which `recorder.place` notes. | The recording's first tick, or its last gap. But servers may really have lost ticks, as when a group's disks were replaced one after another. No receipt could then ever join, and the world would be held for nothing. |
| What does `--from` do to a named recorder? | It begins earlier, and says so. | To refuse would fail a service's restart, and the tick may pass between the application and the consent. |
| What does an expulsion do? | The recorder stays listed until its regions have another, like one that has died. | To drop it lets servers delete ticks that nobody chose to give up. To keep the ticks with no recorder listed has no hold, so disks would fill. |

An entry with no bequest has the bytes and the hash that it had in format 11, so there is nothing to migrate. Ticks that only a name keeps are bequeathed like any others.

The model is the seeded test in `protocol/tests/protocol/recorders/seeded.rs`, which runs the real entries: 150 seeds of 80 steps. With bequests switched off it fails at its third seed.

**What is recorded can fall.** Until a region's first receipt it is the tick of the naming, and that receipt may be for an earlier one. A recorder that began at its naming then no longer joined on ([R3730](bugs/R3730-a-first-recorder-held-the-world.md)).
So a recorder notes the furthest tick that it has seen to be recorded or owed to nobody, and joins on to that.

| the others | why not |
| --- | --- |
| Never let `recorded` fall. | Servers would give up ticks from before the naming that a recorder is still fetching, or that a halted region has yet to play. |
| Keep the first naming in the entry. | It must outlive that recorder, which takes more bytes in each entry, and a new encoding. |
| Sign nothing below one's own start. | A receipt has one tick for all running regions, whose starts differ, and another recorder's receipt can lower the tick too. |

**A hole in the folder** is fetched again if it ends after that tick ([R3731](bugs/R3731-a-recorder-signed-over-a-hole.md)). Only to sign no further would hold the world for ticks that the servers still have, or for ever if they have lost them.

**Left.** A hostile agency can still sign for ticks that it lacks. A catch-up can still outrun the hold ([limits](../docs/limits.md)).

**A promise that changed.** The manual said "An expelled agency's recorders are dropped." They are now dropped once their regions have another.
The test `an_expelled_agencys_recorder_is_dropped_and_it_can_file_no_more` asked for no named recorder after the expulsion. It now asks that the recorder can file no more, that it goes once another is named, and that no tick is given up.
That was promise 604. The reason is in the table's last row, and the price is that an expulsion can now hold the world.

**Promise 223 changed too.** The manual said "A server keeps what named recorders lack, and the last two minutes (`keep_ticks`), whatever room that takes." It now also keeps, beyond its budget, every tick since its newest entry.
A recorder may have been named since, and a server cannot tell a quiet control plane from one that it is cut off from ([R3103](bugs/R3103-a-cut-off-group-deleted-a-recorders-ticks.md)).
With the default limits a connected server keeps no more than before. With a lease of 600 s, an outage of 3,600 s and a `keep_ticks` of 400, a tester saw it keep up to 2,026 ticks, where it had kept 820.
