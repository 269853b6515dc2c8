# The clock in one ordered log

## What it replaced

In format 8 a schedule was in force once one group had pledged for it. Receipts showed that it had come in time, and horizons and stairs kept a group from going on without it.
Two groups need not share a server, so nothing chose between rivals but a rank. That was an unfinished second consensus, and it bred 80 bugs.
With crashes alone it erased a confirmed pause. A group that missed a pause stayed ahead for good.

Now a council orders every change, on the regions' Tendermint driver. [The clock's page](../docs/clock.md#how-it-works) has its four rules.
Receipts, pledges, horizons, stairs, ranks, sightings of movement and the 1.1 s limit on a held precommit are deleted.
That closed M60, M94, M22, M136, M137 and C41.

## Where it differs from the first plan

| plan | built | why |
| --- | --- | --- |
| One seat for every agency. | Whole groups, and only as many as let the council bear f faults in each. | Five seats on two groups bear one fault, and the two groups may have two. The simulator's seeds 10000000017, 10000000036 and 10000000094 halted the council within the promised faults. |
| Agencies sign a schedule. | They sign an intent, and the council works out the schedule. | A signed schedule goes stale with every leap or outage. An intent that comes late takes effect now, and so harms no tick. |
| An entry records an interruption. | Each reader derives it from the entry, its own time and the furthest frontier. | A council that was cut off cannot know that regions have played on under their lease. A stored interruption would need a rule to undo it. |
| Part consensus from the region, behind build, execute and commit. | Only the driver is shared (`agreement/driver.rs`). | The council has no ticks, inputs, leader to judge or chain. The rest of the parting is left for crews, which need it. |

[Modelling the rules](clock-model.md) found four holes before they landed. The tests found three more:

- A councillor's alarm of "at once" was moment zero, and the server took the time since then for a hold-up of its own. So after each of the council's votes, leaders were judged too mildly.
  Three tests of slow leaders failed first. A wrong guess put that down to the phase of their queues, and reworded them. Ten more failed, and all pass unchanged with the cause removed.
- A seat that started on an old disk voted before a colleague could show it its own later stamp. It now hears a quorum's heartbeats first, as a replica does.
- A disk can rejoin its regions a moment before the council. Replacing the next one then halted the council alone, and `trust-disk` had no word for that. `baton status` and `/healthz` wait for both, and `--council` is the word.

## Sightings

A group that was over `outage_s` behind stopped within its lease when the council fell silent ([M242](bugs/M242-a-slow-group-stops-within-its-lease.md)).
Its frontier looks just like that of a group which played fast and then lost its power. Only a time can tell the two apart.

| option | why not |
| --- | --- |
| Each server goes by when it last saw a new frontier, as in format 8. | A liar can dole out old commits to a server that is behind. And the council, when it is back, would still find the world interrupted, and renew no lease. |
| Servers tell their contacts that time, and believe f+1 of one group. | A seat has a link to only one server of a distant group. With the groups between them down, it would never believe. |
| The sequence numbers in a certificate's seals follow the time. | A lock that is committed after an outage has fresh seals too. |
| **Servers sign the time, and f+1 of one group are a proof that anyone can pass on.** | Built. |

A server signs only if its own region has moved, it hears a quorum of that group, and its clock is not interrupted. The model breaks without the last condition: the ticks up to an interruption are played, and would end it.
Servers round the time down alike, or the 800 of a large world would each make a newer proof. The proof is logged, so a short power cut is still short. The rounding makes it count as up to a sixth of `outage_s` longer.

## Attacked

A tester who wrote none of it made 49 runs on real processes, with links cut by nftables. Most had commands under way throughout, and ended with a count of the entities and an audit.

| tried | runs | found |
| --- | --- | --- |
| 70 s of random changes, splits, kills, SIGSTOP, lost disks and power cuts, with 4, 5, 7 and 12 agencies, f = 1 and 2, and speeds 0.1 and 10 | 10 | nothing |
| The council's only group down for longer than the lease | 2 | [M260](bugs/M260-advice-that-needs-the-council.md) |
| A disk replaced in a pause, and one more server down | 2 | [M261](bugs/M261-a-council-that-sat-through-an-outage.md) |
| Power cuts, and worlds upgraded from format 8: with plans, amended, or with a group past a pause | 5 | [M262](bugs/M262-honest-servers-logged-as-liars.md) |
| Levelling to a lock one tick beyond the commit, 12 times; a leap of 12,000 ticks, level within 2 s; plans across splits; 40 rows of an event list across a leap | 4 | nothing |
| 19 seats of the council replaced, also in pauses, splits and restarts of all | 6 | nothing |
| 19 single steps, 0 to 2 s apart; 1,118 changes of speed; countersigning at f = 2; `trust-disk --council` | 4 | nothing |
| Five kinds of lying seat, through two pauses and two speeds | 5 | nothing |
| Whole groups with clocks 3 or 30 s wrong | 7 | If the council's only group is 30 s fast, every change is refused as late until its clocks are right. |
| One to four of the council's four disks rolled back behind a pause | 4 | With all four, and their counters lost too, the pause was lost, though another group held it. |

The last two findings take more than f faults in a group, and were left. Nine of the runs were made after M261's fix. Eight others were repeated after it, and held.

## The price

- A region that hears nothing of the council stops after `lease_s`. Before, it played for ever, through any pause.
- With four agencies the council is one group. While that group is down, the clock cannot be changed.
- Each server passes each entry to each contact: about 1 KB every ten seconds.
- The code did not shrink. The clock's files in `protocol`, `group`, `server` and `client` had 2,584 lines without their tests, and have 3,266.
  Of those, about 160 read format 8 and found the council, and 897 are the council's seat. Half of that counts votes and runs rounds a second time, since a region's `VoteSet` and `Voter` know of blocks and ticks.
  Parting those from the region would let it go.
- Sightings and [amendments](council-amendments.md) then added 334 lines. That is by a second count, of the files whose paths have `clock`, `council`, `schedule`, `pledges`, `submit`, `format8` or `directing`, without tests or the client's estimate of the time.
  It gives 2,557 for format 8, 3,239 before these two, and 3,573 now. Sharing all the votes and rounds with the regions would take out at most 429, so nothing that is known gets back under the first.

## The promises that were reworded

| | was | what was added | why |
| --- | --- | --- | --- |
| 29 | A group that has 2f+1 sound and connected servers goes on committing, and so do its neighbours. | for at least `lease_s` after they last heard from the council | A group that plays without end cannot be paused. |
| 30 | When servers and links come back, every region commits again and catches up within seconds, with no operator; a 30% split heals so. | unless no region has committed for `outage_s`; a split is one of up to `lease_s` | That exception was already promise 45. A lease that has run out is a new way into it. A group that has stopped at its lease has more to catch up than seconds allow. |
| 40 | Nothing commits before the start or in a pause, and no tick is committed before it is due. | A group that has missed a change goes by the schedule that it has, as far as its lease, and the clock is then levelled with it. | The first half was already so, with no bound. Levelling makes the other regions play ticks in a pause. |
| 43 | The clock changes only with the signatures of f+1 agencies, and never changes the past; a change that is refused changes nothing. | but for levelling | Nobody signs a leap. It goes no further than a lease that was given before a signed change. |
| 45 | A shorter or partial outage is caught up unasked. | unless it takes the council for longer than `lease_s` and `outage_s` together | Every region has then stood still for `outage_s`. |

## The rules at format 10

The **council** keeps the clock and the [amendments](amendments.md) in one ordered log, on the regions' own Tendermint driver. It has one server of each agency, taken from as few groups as possible.
It bears f faults in each of those groups, and leaves out agencies where that takes it: five agencies have four seats.
Each **entry** holds the clock's whole state, so everybody keeps only the newest, and checks its certificate. Entries pass between neighbours, and each server also has a link to one seat of each of the council's groups.

The state has a **schedule**: spans, each with a wall time, a speed and a last tick. A pause is a schedule that ends. The oldest of 1,024 spans is forgotten.
Four rules make the next entry (`crates/protocol/src/clock/entry.rs`):

1. **Level.** If a **frontier**, which is any region's commit, polka or [seconded block](one-vote.md), is ahead of the schedule because it missed a change, the schedule leaps to it. It leaps only as far as a lease allowed before the last change.
   The tick must be beyond the schedule's end, or one that a server had played when it heard of a change that put it off. So clocks that are set back make no leap.
2. **Order.** A **motion** is a numbered change with its signatures. One of each number is carried or refused, for good. One that is over ten seconds late is refused. None changes a tick that was due.
   If the council halts in mid-vote, the seats that have not locked on the change date it afresh when they go on.
3. **Lapse.** The world is interrupted while the tick after the one that was reached has been due for `outage_s`. Each server also applies this rule itself, with the furthest frontier that it knows.
4. **Lease.** Unless it is interrupted, each entry lets regions play for `lease_s` more (`--lease`, 600 by default). There are six entries in each `outage_s`.
   The servers of a region that is behind sign **sightings**: times at which it was still committing. Those of f+1 mates count the tick that was due then as reached.

So the council is not on the path of any tick. Without its quorum the clock cannot be changed, and regions stop when the lease ends.
They go on by themselves when it is back, unless they have stood for `outage_s`. `baton status` and `baton clock` say `NO COUNCIL`, and
[`baton trust-disk --council`](../docs/operating.md#a-group-has-lost-more-than-f-disks) revives one that has lost too many disks.

In a group of four, a liar and one server with a fast clock can move a pause that has named their group. More than f colluders in a group can move a pause, or have an outage played, by up to a lease and three `outage_s`.

### Speed

Quotas and limits count ticks, so at 5x an agency may do five times as much in a second of wall time, and distant agencies' crossings are held sooner.
A server's shares of its time and links keep to wall time. A world that cannot keep up falls behind the clock, and loses nothing.
