# L21. Liars can leave the quorum to a distant mate, and the leader is blamed

**State:** open

**How it showed.** f liars withheld their votes, so every height needed all the honest servers. One of those was 160 ms away, and the rest 30 ms. Eight or nine honest leaders were replaced in 20 s, at f = 1 and 2.

**Cause.** There are two. The distant mate expects a leader to propose as early as its own round trip demands, so it finds every block late.

And [the loan](L3-excuses-add-up.md) goes by what the mate explains that completes a quorum without the leader. At f = 1 that is the slowest mate. At f = 2 it is the second slowest,
since the slowest may be the leader's accomplice.

**Fix.** For the first, a replica would have to know the round trip that its leader plans for. For the second, no rule of blame helps that keeps the bound on a leader's delay. Take a lying leader that keeps its blocks from two honest mates, with an accomplice that delays all that it sends. The other three honest replicas see a punctual leader, two
mates that do not vote, and one that is far away. That is just what they see here, so they must blame both leaders or neither. It would take a way for the two mates to get each block from others, as soon as from the leader.

**Cost.** A change of leader every few seconds, in a region that the liars already keep behind. The lead may come round to a liar, which is held to the same bound.

**Tests.** Expected to fail: `a_liar_cannot_depose_an_honest_leader_by_leaving_the_quorum_to_a_distant_mate`, `two_liars_cannot_depose_an_honest_leader_by_leaving_the_quorum_to_a_distant_mate`.
