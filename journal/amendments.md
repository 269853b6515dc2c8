# Amendments: how seats change hands

**The problem.** A world's members were fixed by its charter. A destroyed server could come back only with its old key, and a stolen key could
never be put out of use. [`docs/design/protocol.md`](../docs/design/protocol.md#changing-the-members) states the whole design. This is why it is that one.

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
