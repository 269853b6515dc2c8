# Amendments: how seats change hands

**The problem.** A world's members were fixed by its charter. A destroyed server could come back only with its old key, and a stolen key could
never be put out of use. [`docs/members.md`](amendments.md) states the whole design. This is why it is that one.

## The design

1. An **amendment** is a numbered list of clauses that names the hash of the one before. It changes at most f seats of a group.
2. An agency changes its own servers with f other agencies' signatures. Over two thirds of the agencies can change anything.
3. Region 0, the **clerk**, commits one signed amendment for each number. Everyone else believes it with that block's certificate, and passes it on.
   Since format 9 [the council does that](council-amendments.md).
4. A **newcomer** starts as if it had lost its disk. It follows the group as a learner, has its nonce committed, and signs that it is ready.
5. The region then **adopts** the amendment in a block. The old roster certifies that block, and the new one the next.
6. Every header and vote names its edition, and is checked against that edition's roster. The new roster's first commit **closes** the old one.

## What else was tried or weighed

- **A council's key**, or any one signer, could make and block amendments alone.
- **Signatures without a clerk.** If each agency signs one draft for each number, one of them can split the rest between two drafts, and the number is lost for ever.
  If they sign several, two can both be valid. Somebody has to order them, and a region already orders things.
- **Switching at an agreed tick.** A group that is cut off from the news passes that tick with its old roster, while others refuse its blocks.
- **A new key for the same server id** would have spared the new ids. But every stamp, conviction and link would then have to say which key it meant.
  A new id also makes the `Verifier`'s cache of stamps safe as it is, since an id never has two keys.
- **A newcomer that votes at once, since its key has never voted.** It cannot tell its first empty disk from its second. The model finds the fork.
- **Adopting without waiting for the newcomer.** It cannot vote until the group commits its nonce. One silent liar then halts the group for ever, so the nonce must
  come first. The wait has an end, or a server that never starts would block every later amendment.
- **An event for the adoption.** A field of the header does as well, and a reader needs no block to see it.
- **Patches that follow the seats.** Neighbours adopt at different times, and must agree on who lends to whom. They stay the charter's.
- **Swapping the `World` for a new one.** Every holder of the old one would have had to be found. Its list of editions only grows, so a reference to one stays good.

## What the model changed

The first design said that an old key is harmless once the new roster has committed. [The model](model-checking.md#a-seat-changes-hands) showed two ways in which it is not.

- A member that has not passed the change can be led astray by the leaver's key and one liar. So the key counts as a fault until the group is *whole*.
- One old key, one liar and a precommit from a failed round make a certificate for a block that was never committed. That would have passed as proof of a fork, and frozen
  the region's borders for good. So such proofs lapse as soon as the roster is changed, and a replica never votes at or below a closing.

## What the simulator found

From seed 2,000,000,000,000 on, a council replaces and moves servers during the storm, and forges with the keys that it has retired. Of the first 6,000 seeds swept, 41 failed.

- **A server that left a group and was given a seat again within milliseconds never caught up.** Its peers had dropped its frames in between, without closing the
  connection, whose two memories were then out of step. A server now closes any link from which it drops a frame.
- The rest of those examined were the simulator's own: it gave a group more than f faults. It took a wiped server for recovered before that server had heard of its seats, and chose
  a forger without counting the newcomer that an impatient region had not waited for.

With those three mended, the same 6,000 seeds passed. Then came [two heights in flight](two-heights.md), and 3 of the next 4,000 failed.

- **A group halted for good with one fault.** A replica had prevoted ahead on a block that then lost to the adopting one. That prevote named the old edition, so nobody counted it, but
  the replica took its slot for used. It now prevotes again.
- **An amendment was lost with the power**, because its sync had failed, and the next process found the file and took it for durable. Such a file is now deleted, and the last one is synced at each start.
  Writing it again there was tried first, and a power cut then tore a good file (seed 2000000021247).
- **A group with one silent member committed once in five seconds**, when the newcomer had told only some that it was ready. The others' requests for that proof named no
  input, and a filter for repeated requests took them for answered (2000000021224, 2000000021383).
- The judge blamed a retired server for starting with an empty replica, and in another sweep for keeping one that it had not heard that it had lost.

## The cost in a world that is never amended

No message is added. Headers and outlines have one more field, and each step of a server compares two numbers.

## The rules at format 10

How agencies, servers and seats change while a world runs. [`amending.md`](../docs/amending.md) has the commands, and
[`promises.md`](../docs/promises.md#while-the-members-change) says what is assumed. Paths begin in [`crates/`](../crates).

A world's id stays the hash of its charter, since signatures, links and disks are bound to it. An **amendment** is a numbered list of clauses, and names
the hash of the one before. The members after n amendments are **edition** n. The map and f never change.

```text
draft ──► signed ──► enacted ──────► newcomer catches up ──► adopted ──────────► closed
          a bill     by the council  and says it is ready    in a block of the   by the new roster's
                                                             old roster          first commit
```

### Making one

| clause | what it does |
| --- | --- |
| `AddServer` | lists a server, with the next id. A new key is always a new server with an empty disk, and no id or key is used twice. |
| `Reseat` | gives one seat of one region to another server. The seat keeps its number. |
| `Address` | says where a server is reached |
| `Steward` | names the agency that may close a region |
| `Admit` | lists an agency, with the next id, its key and its quotas |
| `Rekey`, `Quotas` | gives an agency another key, or other quotas |
| `Expel` | retires an agency's key and its servers, which must have no seats left, and names its heir |

A **roster** is the 3f+1 servers of a region in some edition. An amendment changes at most f seats of a roster, and gives no agency two.

**Who signs** (`protocol/src/amendment/rules.rs`). An agency changes its own key or servers with the signatures of f others that hold seats. Anything else takes over two
thirds of the agencies that hold seats. They can also do the first, so an agency that has lost its key, or refuses, blocks nothing.
Either way an honest agency is among the signers, and `baton amend sign` gives no seat to a retired server, nor leaves a steward without one.

**Who orders.** If agencies simply signed one draft for each number, one of them could split the others between two drafts, and no number would ever be
free again. So they sign as many as they like, and [the council](../docs/clock.md#how-it-works) **enacts** the first that reaches it, in an entry of its log. It does so in a pause too.
Everyone else believes an amendment only with that entry, certified by the council of the edition that it amends. So the next amendment waits until the council sits in its new seats.

A signed amendment with its proofs is a **bill**. It reaches each seat of the council in parts, and the seat checks every proof (`group/src/council/bills.rs`).
The entry holds the amendment, its signatures, and only what the proofs have shown. That leaves room for ten thousand seats in one amendment.

A draft that still lacks signatures is a **petition**. Each signer leaves its copy with the council's servers, which check nothing and keep each agency's last eight (`server/src/node/petitions.rs`).
Whoever reads them checks every signature, and merges the copies (`amend/src/petitions.rs`). A petition may hold several amendments, each on top of the last, which is how a whole region is moved.

In format 8, region 0 enacted amendments, as the **clerk**. Those are still believed with its block's certificate.

### Spreading it

Servers and clients tell each other which edition they have, and whoever has fewer asks for the next amendment (`protocol/src/amendment/exchange.rs`).
Each is checked against the edition before, so the first world file and any one honest server are enough. Clients pass amendments to servers too. That
reaches a server whose contacts have all been replaced. In a world that was never amended, none of this is sent.

A server with no seat offers a link to every server that has one, and listens only for amendments. A link takes both ends' wish, so it gets one only from those who know of a seat for it.
The others turn it away before the handshake, and it asks again after two seconds.

A server keeps each amendment in a file of its own, and then starts and stops replicas and links to match (`server/src/node/members.rs`).

### Adopting it

Each region **adopts** every amendment in order, as an input of a block. The old roster certifies that block, and the new one decides the next.
Nothing switches at an agreed tick, which a group that is cut off would not know of. A replica votes by the edition that its region has
adopted (`Tip::edition`), executes by [its terms](amendments.md#agencies-terms), and never goes by the newest that it has heard of. A leader that leaves the step out is censoring, like one that leaves out a command.
Nothing is proposed or prevoted ahead on a block that adopts, and no block that enacts or adopts goes ahead of its parent.

A **newcomer** starts as if it had lost its disk. Until the seat is its own it is a **learner**: the group sends it all that mates get, it catches up, and
the old roster commits its [rejoin nonce](consensus-library.md#how-a-height-ends-and-how-a-replica-returns). Then it signs that it is ready, and only then does a replica vote to adopt
(`group/src/mempool/amendments.rs`). So the seat is never empty, and a liar gains nothing by falling silent at that moment. After `newcomer_ticks`, five minutes by default,
the region adopts all the same. Each replica also waits that long by its own clock, since it may have heard late and ticks may pass faster. Otherwise a server that never starts would block every later amendment, its own replacement included.
But no replica votes for that unless it hears enough of the new roster to make a quorum, since a group with none could never commit the nonce.
The council too hands over only to a quorum that it hears. It gives its newcomers the same time, but only 30 s once the next bill waits (`group/src/council/docket.rs`).

The **leaver** votes up to the adopting block. It then answers its mates until the new roster has committed, since it may be the only honest one with that block's
certificate. Then it deletes its replica. A server with no seat left is **retired**, and others close their links to it. So it may never see that commit, and keep its replica until it is stopped.

`baton status` and a gateway's status read a group by the roster that sits (`client/src/status/group.rs`). That is the old one while more than f of the new one say that they have yet to adopt, and at most f that they have.
A leaver has no say in that, and a retired one is asked only then.

### Agencies' terms

An edition's **terms** are its agencies, their keys, quotas and heirs, and the stewards. A region takes them as it adopts the edition. So they change between the adopting block and the next, at another tick in each chain, and the audit does the same.
Only seats wait for a newcomer. A region that cannot adopt yet takes the terms of later editions meanwhile, one in a block, and its headers name them until its seats have followed (`Header::terms`).

- **A command counts only under the key of those terms.** The block that takes them also ends the commands of a retired key that wait for an entity (`region/src/tick/adoption.rs`). Their client signs them again.
- **A server serves only the newest keys that it knows of.** It shows a client with a retired key the amendment, and hangs up (`server/src/node/visitors.rs`).
- **An agency that is new, or has new quotas, starts with full budgets.** A new one gets an even share of the ids that the region has left.
  A region that has yet to admit it refuses its entities, which try again.
- **An expelled agency stays listed, and its entities keep its id.** They are its **estate**, which its **heir** commands (`protocol/src/edition/tenure.rs`). If the heir is expelled, both estates pass on.

### Old keys

Anyone checks a certificate against the roster of the edition that its header names. A commit by one roster **closes** all before it
(`protocol/src/verifier/closings.rs`). A bill that changes a region's seats again must hold such a commit, so the amendments alone close all but the last
two rosters. Those two share 2f+1 servers. A verifier also remembers the first commit that it sees from the newest roster. A server keeps those on its disk. It shows them to its
regions' neighbours at once, and again whenever a link comes up, since they may have been off or have lost their disks.

What an old certificate is worth depends on the roster's **age** (`RosterAge` in `protocol/src/edition.rs`). If it has been *changed* once, its leavers and its liars are
one short of a quorum. So an honest replica has precommitted the block: its parent is true, though its own round may have failed. If it has been changed again, it is *outlived*, and can certify anything.

| what a changed roster's keys might sign | what comes of it |
| --- | --- |
| a vote | It names another edition than the height's, and is dropped. |
| a block or a head at or after the closing | It is refused. |
| a stream slice | It is refused once the roster is closed, and batches that still wait with such a proof are dropped and asked for again. Any later commit proves the whole stream, so nothing is lost. |
| proof of a fork, or of a false block | It is refused as soon as the amendment is known, unless it is of a false block and f+1 of its accusers keep their seats. So a retired key freezes no border and convicts nobody. A server that took one before it knew drops it: a fork, unless the border is severed by then, and a false block, unless f+1 of its accusers still had their seats when it took it, by its clock and the council's. |
| an earlier block, for a client | It waits until f+1 present replicas have sent it, or for a child that is not outlived (`client/src/feed/doubts.rs`). So such history comes more slowly. While the roster is open, a block that was due in the last half second does not wait. |
| a checkpoint, for a client | f+1 present replicas must offer it. |
| an earlier block, for a replica that is catching up | The replica neither votes nor answers clients on it, and is set back until the next checkpoint. It then forgets all that it held before, and fetches the true blocks by their hashes. |
| the end of a recording | It counts only as far as the chain leads on to a later block, or the reader's own recorder has signed it ([recordings](../docs/recordings.md#a-recording-from-someone-else)). |

### What does not follow the seats

An agency's allowance is lent within a [patch](../lab/spec/region.md#quotas). Neighbours must agree on the patches and adopt at different times, so the patches stay those of the charter.
A server that is given seats in many patches may therefore do more work for one agency than its quotas suggest.

### While the members change

P1 to P8 hold across [amendments](amendments.md), on these terms:

- **At most f faults in each open roster.** From an amendment's enactment until the group is *whole*, both the old roster and the new count. `baton amend status` says when it is whole.
  That takes two things: every sound member of the new roster has committed the adopting block, and a quorum of each neighbour has seen the new roster commit. The new roster's first commit is not enough: a member that
  still lags could be led astray by one liar and the leaver's key.
- **From half a second after that, a retired key cannot vote, freeze a border, convict anyone or mislead a reader**, about the present or the past, and also after a restart or with a replaced disk.
  That holds for servers, clients, the audit, the chain of custody, exports and branches, however many retired keys have leaked. [`members.md`](amendments.md#old-keys) says how.
- **That takes knowing of the amendment:** see [the limit](../docs/limits.md#retired-keys).
  A new client believes nothing until every server that it has dialled has answered, or until half a second after the first did.
  If it has a command to send, it waits less long for a server that is connected but silent: after 120 ms, or after as long as the connection took to make.
- **An agency's retired key commands nothing in a region after the block that adopts the amendment,** and signs no later amendment or change of the clock. An honest server that knows of the amendment lets it read nothing more.
  That holds for an expelled agency too. Any member can still pass on what it reads.
- **A newcomer that does not come is a fault** once the region has stopped waiting for it, as if it had lost its disk.
- **Two amendments with one number** would take two drafts that are both fully signed, and more than f faults in one of the council's groups.
- **An agency that has lost its seats** has no say in the clock, though the schedules that it signed earlier stay valid.
