# Blocks without ticks

## The problem

A rejoin and an adoption are inputs of a block, and every block had a tick. So in a pause no lost disk rejoined, no doubt ended and no seat changed ([K48](bugs/K48-no-seat-changes-in-a-pause.md)), and the night is when servers are patched.
On real processes, a new disk and a later reboot of a mate halted a group at the resume, with every server up.

## The rule

While its next tick is over 2 s off, a group of format 11 may decide a block that has no tick. It holds only rejoins or an adoption, changes no entity, and has no events.

**Such a block is nobody's parent.** Every header names the last block before it that has ticks. So the blocks with ticks make the same unbroken chain as before, with some heights left out, and no subscriber, run, recording or replay ever has one without.
Only replicas fetch them, by height. A checkpoint's proof, a slice's or a closing may be one, and those are checked like any commit.

| rule | why |
| --- | --- |
| A replica wants one for a seat's own request, for an adoption that is due, or to close the old roster after one. | A liar can pass on any request, and could otherwise use up another seat's refill. |
| It says so, and also if f+1 seats do. It proposes, prevotes and times its rounds only once 2f+1 do. | Then all honest seats will. One that voted alone would have spent its vote in the round that the leader needs at the resume. |
| Nobody is blamed for a round that fails. | The leader may be the server that is off, or has the new disk. |
| No seat has a reason once a tick is near, and a block that is not wanted is then refused. Validity never depends on the clock. | At most one such height follows a resume, and a lock on one is still decided. |
| Every such block names the leader again. | A liar's requests depose nobody, even if [its rounds fail until the resume](bugs/L2142-a-liars-rejoins-in-a-pause-move-the-lead.md). |
| A block is refused if it leaves out what the last one left out too: a due adoption, or any region's oldest request. That is passed on. | A liar that leads delays a rejoin or [a change of seats](bugs/C3004-a-leader-blocked-its-replacement.md) by one block and one round. |
| One token bucket [paces](#the-pace) the chain's blocks, whoever asked and whatever they hold. | History is trimmed by ticks, so a liar must not fill the disk. It gets about 1,400 blocks a day. |
| A server that rejoins asks until it has, and not only until its nonce is in. | That brings the block which must follow the nonce, with no rule of its own. |
| No block is built ahead on one, and none is built ahead. | Its child would not name it. |
| New terms are taken at once, but a retired key's waiting commands are dismissed as the next tick begins. | Dismissals are events. |

**The pause.** These blocks end at the tick that the last one did, so they level no clock. `Backing` used to count a tick for each height when it bounded the blocks that a restart has forgotten. It now counts only the heights since the last that may have had none.
A seat that rejoins in a pause cannot vouch that the pause is final, as before.

**A second change in one pause** needs the first one's closing, which is in no stream. A server's status has it until the new roster plays a tick.

**Standbys.** A silence that began before the pause goes on counting in it, so a server that died in the afternoon is replaced at night. One that falls silent in the pause may be off on purpose, and is not.

## The pace

At first each seat had a ration in each region. A liar [went round that](bugs/C3003-a-liar-filled-disks-in-a-pause.md) by taking its request back, and an empty block in place of an adoption was charged to nobody. Requests are not signed, so no block can be charged to a seat.

Now a chain has a bucket of 12 blocks, and 4 more for each region. Every block without ticks takes one. A minute gives one back, and so does a block with ticks.
An adoption or [a closing](bugs/C3450-a-liar-put-off-a-second-reconfiguration.md) refills a replica's bucket, and a seat's own request in one region gives back f+4 blocks: one that is under way, one that leaves it out, one for each liar's older request, its own, and the next. Each reason counts once in each edition, until ticks are played on a full bucket.
So in one pause and edition a liar gets those at each honest mate, and then 1,440 blocks a day. With 20 regions and f = 1, they are 300 blocks.

| option | verdict |
| --- | --- |
| Cap the blocks between two ticks | Not built. A liar would use them up, and no disk could rejoin. |
| Charge a seat when its request first makes a replica want a block | Not built. It leaves every other reason unbounded, such as an adoption that is due at one seat alone. |
| One doubling wait, with no refill | Modelled, as `NeverRefills`. After a liar's requests an honest rejoin takes two or three minutes, where the tests demand 5 s. A wait of 2 s would meet that, and give the liar 43,000 blocks a day. |
| A burst of one size for every chain | Not built. A new disk's regions catch up one after another, and each may need two blocks. |
| A full bucket after any tick, as the rations had | Not built. A slow clock leaves time for a burst between any two ticks. |
| Demand every request that the last block left out | Not built. A liar gives each mate another nonce, and at f = 2 those may not fit in one block. The oldest of each region is enough, since a liar's later requests queue behind an honest one. |
| One refill for all of a server's regions | Tried first. A liar [spent it](bugs/C3760-a-liar-spent-a-first-rejoins-blocks.md) before the later regions had caught up. |
| **A bucket to which each new reason adds** | Chosen. [Its model](../lab/spec/src/idle/pace.rs) bounds the liar's blocks, and shows that an adoption and a first rejoin never wait. A second rejoin may. |

## Options

| option | verdict |
| --- | --- |
| Each block names the one before, and readers are sent the empty ones too | Not built. Subscriptions, positions, runs, recordings and the mirror all go by ticks, and each would need a second key. A liar's blocks would reach every recording. |
| Rejoin by a certificate outside the chain | Not built. It is a second protocol, and does nothing for seats. |
| Move the lead with every block, so that nobody need judge what one holds | Tried first, and the model passed it. The simulator's seed 10000000008 did not: a liar deposed an honest leader by asking to rejoin. The model now checks that too. |
| Let votes for no block say that one is wanted, with no new message | Tried second. A seat that a liar had asked alone timed out, and the same seed's leader then lacked its vote at the resume. A leader could also get such votes at will, by proposing what must be refused. |
| Refuse any block that leaves a request out | Not built. Twenty regions' requests come at different moments, so honest rounds would fail. |
| **Blocks that are nobody's parent** | Chosen. The readers needed three changes, all where they had counted on heights that follow each other. |

The price is that a reader does not see the old roster certify an adoption that was made in a pause. The audit checks that the edition and the terms rise by at most one for each height that is left out, and that the amendments are enacted.
Two branches are still rivals by their ticks.

Promise 40 said: "Nothing commits before the start or in a pause". It now says that no tick does.

## Checks

[The model](../lab/spec/src/idle.rs) has a liar and a lost disk, and finds a counter-example for each of seven rules that is left out. It takes a block with a polka as decided, since other models check the locks.
`crates/server/tests/node/nights.rs` plays servers in made-up time. The simulator's directed seeds rejoin and adopt in pauses, beside liars that leave the requests out, and the long storms demand both.

| test | change |
| --- | --- |
| `a_seat_is_handed_over_in_a_pause` | It is no longer expected to fail. |
| `a_header_continues_its_parent_in_height_hash_and_ticks` | A height that is left out is still a breach in format 10. In format 11 it is one only with another parent, or a tick left out. |
| `invalid_blocks_are_named_and_change_nothing` | Its block of no ticks has moved to a test of its own, for format 10 and for a block that goes ahead. |
| `a_checkpoint_is_restored_up_to_each_bound_and_no_further` | In format 11 a height may exceed its tick. It now tries height 0, and a header with no tick. Format 10 keeps the old bound, which no test tries now. |
| `a_pause_at_any_moment_of_a_change_leaves_no_neighbour_without_the_closing` | The same pauses. It now demands that every change ends in them, and that they span an adoption without a tick and one with. |
| The witness's empty disk in a pause | It has the same time to become whole, and no `step 20`. |
| The outsider's judge of chains | Heights must rise, and need not follow each other. It still demands each parent's hash and every tick. |

## A second reader's verdict

The changed tests are as strict. Promise 241 still said that an amendment is "adopted when the clock moves", and now says that it is in the pause.

- **The unseen adoption weakens no promise.** The new roster must have at most f faults from the enactment on, and its quorum has an honest member, who has checked the adoption. It can name only editions that the council has enacted.
- **A silence that begins in a pause** never counted. One that began earlier now does, which is a gain.
- **Heights that are left out** let colluders hide a fork from readers that compared by height ([A1833](bugs/A1833-a-fork-with-no-height-in-common.md)). Servers already compared by tick.
- **After a change in a pause, the present roster has certified no tick.** Streams and checkpoints take the word of f+1 replicas for the last one, but indexes did not ([G1832](bugs/G1832-no-index-after-a-change-in-a-pause.md)).
  Another agency's recording that ends in a pause with two changes of one group is refused, like any that ends before two changes. One step of the clock ends that.
- **A world that is upgraded in a pause** is still under the old rules, and needs one tick before it can make these blocks. The manual says so.

The witness's empty disk in a pause still waited for the disk to be `rejoining`, or for a tick. It now waits for `rejoining` or `voting`, and demands `voting` 10 s later, as before.

`an_outage_of_every_region_is_not_played_though_the_council_has_sat_through_it` relied on K48 to leave a region without a quorum. It now loses the messages that ask for a block without ticks, and demands the same.
The audit's test of hourly parts had a checkpoint's proof with a tick of the story at another height, which is a fork. Its tick is now after the story, like its height.

Of 260 new seeds of the simulator, the long seeds 3000000183035 and 10000003000000183009 failed, with 2 and 6 commands unanswered. In both, every region was committing within 4 s of the healing, and answers came until the deadline.
That looks like [G303](bugs/G303-a-backlog-on-a-tiny-budget.md), and the second is that together with [G1001](bugs/G1001-a-refused-rider-is-missed.md). The first is probably [G2143](bugs/G2143-a-wait-for-an-entity-that-laps-elsewhere.md). The rate before this change was not measured. Seed 3000000000027, which failed so on an earlier design, passes.

These held on four real servers: two replacements in one pause, then snapshots, searches, recordings begun before and in it, audits, replays and branches; a reboot, an empty disk and a reboot of all in that pause, then a step and a resume;
two empty disks and a replacement before the start; and a replacement in a paused world of format 10.
