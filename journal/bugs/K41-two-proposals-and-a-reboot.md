# K41. A leader that proposed twice while a mate rebooted halted its group for good

**State:** fixed

**Found by.** The reader who modelled [the one vote](../one-vote-model.md).

**How it showed.** On real servers, at the first try. A follower was stopped, and the leader told the lie `divide` for 2 s. The liar was mended, and the follower came back with no counter in memory.
With all four up and honest, the group was still halted in round 28. `baton status` advised bringing back a missing server.

**Cause.** With one vote, the two other followers held lone locks on different blocks. Such a lock ends only on two followers' sure prevotes against it, and the third follower's was doubtful.

**No rule for ending locks can mend it.** Let B be locked on X, and C on Y. In one history D precommitted X, the liar made a certificate of that and showed it to a client, and D's disk was put back.
In another it did so with Y. B, C and D hold the same in both, so whichever block they go on with forks one history.

| option | verdict |
| --- | --- |
| A doubtful prevote ends a lone lock | The model forks in 10 steps. |
| A certificate of lone precommits needs all four seats | Rival locks would then show that neither block is certified. But every block would wait for the slowest seat, and every reader would need a second kind of certificate. Not built. |
| **Two votes by default** | Chosen. A lock then needs a polka, and a round has one. |

**Fix.** A server takes both votes unless it is started with `--one-vote`. No format changes, and a group may mix both kinds. Lone locks in a stored log still bind, and still end by the old rules.

**Cost.** A hop and a sync in each block, and so a tick in each handoff between crews 30 ms apart. In made-up time the worst tick lag stays 15 ms at a round trip of 30 ms, and rises from 35 to 85 at 70.

**Tests.** `a_leader_that_proposes_twice_as_a_mate_loses_or_doubts_its_disk_halts_no_group`, and in the model `only_two_votes_spare_the_operator_when_a_leader_proposes_twice_beside_a_lost_disk`.
Scripts and seeds now run the default, but for those that aim at lone locks.
