# L31. A replica that was behind was kept so by what its mates forwarded

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 1000080005007 a server on a link of 2 MB/s was still behind 15 s after the healing. It led nothing, yet 1.2 MB/s of its link went to commands that its mates forwarded, and 0.4 to the blocks that it fetched.

**Cause.** What a leader leaves out was forwarded to the whole group, so that f+1 can refuse the leader. But a replica that is behind judges no block, and fetches each with its inputs. Its copies, one from each mate, were of no use to it.

**Fix.** Inputs are forwarded to the leader, and to the mates that have voted for a block at one of the last eight heights. A censor gains nothing: a block needs the votes of f+1 honest replicas, and those are all sent the input.

With [L30](L30-batches-forwarded-again-and-again.md), 7 of 22 seeds that had shown [R30](R30-links-below-the-least.md) or its like still fail or need a larger link, where 14 did. The seed above is one of them, since the liar's junk and the blocks alone fill that link.

**Cost.** A mate that has just caught up may have to ask the leader for a list that it would have been forwarded.

**Tests.** `a_mate_that_is_behind_is_forwarded_nothing_until_it_votes_again`.

**Attacked.** By reading only. Whoever a censor keeps from voting, the f+1 honest replicas that commit its blocks are sent the input and refuse together. A vote for the last height of all overflows nothing, and only gets its sender the copies.
