# K30. A liar and one fast clock can make the clock leap

**State:** fixed

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** Among four seats a seconded block is a frontier, and needs only two signatures. Since [O70](O70-clocks-set-back-put-the-world-ahead.md) a server must also say that it missed a change, but the liar can say that.

**First fix.** A seconded block levels only a clock that stands. A running one gets there by itself, and a group that has really run ahead has commits to show it.

**Cost.** None.

**Left by that.** The two can still move a pause by two blocks, but that pause is [not called final](../final-pause.md). A liar can still backdate, by up to 5 s, a leap that is called for.

The council cannot ignore such a block. Where one vote commits, the same two signatures may be the only trace of a block that a client has seen committed.
Ignoring it would leave that region beyond the pause, or give up a confirmed tick after a power cut.

**Why the rest needs a new protocol.** Take two runs, in each of which the council is shown a leader's proposal beyond the pause, and one mate's prevote.

- In the first, the leader lies, and the mate's clock is fast. Nobody else has seen the block. The pause should stay.
- In the second, both are honest and run with `--one-vote`, so the mate has precommitted. The leader has died, and the two others have missed the pause by a moment or have yet to answer. Readers wait for that block, so the pause must move.

The signatures are the same, and the council must not wait for one server. So it needs something more to go by, and each of these changes a format:

| option | what it takes |
| --- | --- |
| Heed such a block only if `--one-vote` is in use | Each server chooses that for itself, and no signature shows it. It would have to be in the world file. That would end the bug for default worlds, and is the cheapest. |
| Demand the mate's precommit too | A new form of frontier. A liar could still be that mate. |
| Heed it only from f+1 of its group | Frontiers are relayed and put in agendas with no sender, so each would need a signed word. |

**Fix.** None of those. [The one vote is removed](../two-votes.md), so a frontier always has 2f+1 signatures.

**Tests.** `a_liar_and_one_early_vote_move_no_clock`, and `a_lone_lock_beyond_a_pause_moves_no_clock_and_is_decided_after_the_resume`.
