# One entity for each key

**The problem.** A spawn had no name of its caller's. When a gateway was killed during 60,000 spawns, 52,000 were unknown and 3,776 of those existed, so a retry would have doubled them.
A key must have one entity though its reports go to different regions, two gateways race, either dies at any moment, the entity crosses or is retired, and f servers of each group lie.
No two regions ever vote together, so somebody has to decide.

## The options

These were reasoned through, and only the last was built.

| option | why not |
| --- | --- |
| Each region keeps the keys of its own entities | Two gateways that report one new key in two regions make two entities |
| The id is a hash of the key | Those two then have one id, which breaks P1 and is what only colluders can do today |
| Spawn first, register afterwards, and let the loser retire its own | A crash in between leaves two |
| Search the world before spawning | It races with another gateway's spawn, a search is not certified, and every new key needs every region |
| One region for all of an agency's keys | Its halt stops every new key, and it takes the whole burst of a simulator's first step out of one budget |
| The entity is born in its key's home, and travels to its place | It shows in the wrong place, costs a handoff for each region on the way, and any closure strands it |
| The home issues the id, and another region bears the entity | That region cannot check the id, so a hostile agency could bear another's id a second time |
| Regions pass claims along their streams | Batches are stored types, and a halted region on the way would block the rest |
| **The birth region reserves an id, and the key's home binds it** | Chosen |

## The rule

> A key's home binds it to one id at a time. A client creates an entity only for a binding that the home has certified, and undoes a binding only when that id is certified to be gone for good.

A new key takes four steps: look it up at its home, reserve an id where it will stand, bind it at the home, and create. The first bind wins. A reservation makes one entity at most.
So any client can finish what another began, and a step that is repeated or late does nothing. Each step is dated after the answer that it rests on, so a region that lags cannot show a key's new entity in a tick that still has the old one.

Regions check no certificates for this. They need not: only an agency's own client can double its own key, and that harms nobody else. Liars cannot, since the client acts only on certified replies.
So the audit calls a doubled key a breach if the agency's clients are recorded, and otherwise counts it against the agency, as it does a reused command id.

## "Gone for good" was the hard part

A region remembers a retirement for ten minutes. After that, a binding whose entity was retired by id looks just like one whose entity is far away.

- **Trusting the search** that commands use is wrong in rare cases: replicas may lag, and a moving entity can be missed by each region in turn.
- **A grave that lasts until the home has been told** is sound. But a crash, or any `retire` by id, leaks one for ever, and so does a reservation that never expires.
- **Never freeing a key** would add about a million bindings in a day of SUMO's traffic.
- **A census** was chosen. Every region is asked twice, the second time after the last tick of the first answers, and the client reads every block in between. If none shows the entity, no region owned it at that tick.
  It needs all regions, but only in this rare case, and everything else may expire.

A removal has a tick and competes with reports, newest first. The home remembers it even for a key that has no entity, or an older report through a slower gateway would leave a ghost.
At first it forgot that when the key was bound again, so a removal that was sent twice could retire the next entity ([A420](bugs/A420-first-bugs-of-reports.md)).

## What it costs

- A new key takes four round trips where a spawn takes one. Looking up first costs one of them, and saves a restarted gateway from reserving an id for every key.
- A client with keys talks to every group. A halted region blocks its share of the new keys.
- A home keeps 31 bytes for each key in its checkpoints. A key that was retired by id stays there until it is removed or used again.
