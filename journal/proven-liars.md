# A proven liar does not lead

**The problem.** Evidence deposed a leader for its present term only. In a review, server 0 equivocated, the other three were
each killed for 3 s in turn, and server 0 then led all four regions.

**The options.** They were reasoned, and only the second was built.

1. *Commit the evidence, and leave convicted seats out of the rotation.* All replicas then agree on who leads. But the evidence
   needs a block first, the rotation becomes state in headers and checkpoints, and it needs a rule for when the clean seats are down.
2. **Keep the rotation, and have each replica vote for no block in a liar's round.** That is always safe in Tendermint, needs no
   agreement, and changes no format. It costs two message delays for each liar that is passed over.

**Three things that it needed.**

- *The proof must reach groups that never saw the lie.* Every server passes the first proof against each liar to all its
  contacts, and repeats it to one that reconnects.
- *A group must go on when its clean seats cannot lead.* A replica passes over liars only while it can reach a clean seat, and
  only on the first lap.
- *A clean seat may only pretend to be up.* Every height would then cost a lap of rounds. So once a lap has failed, whoever could
  lead does so for ten seconds.

**What it leaves.** A conviction never ends, so a server that lied once and was repaired stays a follower until it has a new key.

**What we missed at first.** In `rogue-agency.toml` some groups have three convicted seats by the time the fourth starts to lie. Its round failed, the three
were passed over, and it then had a second and longer round. Those regions stalled for 507 to 910 ms, against a bound of 500. Much of that was the wait for a
late polka, at the end of each round from round 2. A round in which a quorum has prevoted for no block can have no polka, so it now ends at once.
That was not enough: the next run stalled for 836 ms. The logs showed the clean seat being waited for four times as long in round 4, since timeouts grow with the round.
Rounds that were passed over no longer count towards that. Three runs then stalled for 262, 458 and 478 ms, which meets the bound with little to spare.
We first tried not going back to a clean seat that had failed. That lets a liar lead after one hiccup of an honest leader, which two tests forbid, so we dropped it.

**A replica counts itself after all.** For a time it did not, because a former liar may not know of its own conviction. Two clean seats that had each seen the other paused then
both let a liar lead, and the outside check's seeds 2005 and 2017 failed. Now it counts itself, and its mates make sure that it knows.
We first showed a liar the proof only when its round was passed over. That is too late: three former liars each took itself for clean, the votes split, and
some regions of `field-rogue.toml` stalled for 790 ms. So the proof is repeated with the heartbeats.
