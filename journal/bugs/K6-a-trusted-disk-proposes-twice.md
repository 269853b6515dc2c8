# K6. A trusted disk could propose twice, and so halt its group

**State:** fixed

**Found by.** The reader who modelled [the one vote](../one-vote.md).

**How it showed.** Only in the model. A trusted disk lets round 0 pass if its log ends before the last height. That misses a world's first block, and an old disk that ends in a pause.

**Cause.** Two proposals gave the two survivors rival lone locks, as in [K41](K41-two-proposals-and-a-reboot.md).

**Fix.** That of K41. With both votes, a second proposal costs a round, and gives the evidence that is expected against a trusted server. The halt is still possible with `--one-vote`.

**Test.** The last case of `only_two_votes_spare_the_operator_when_a_leader_proposes_twice_beside_a_lost_disk`, in which a trusted leader always proposes again. It halts with one vote, and never with two.
