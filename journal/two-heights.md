# Two heights in flight

**The problem.** After [proposing on the polka](polka.md), a group could commit once in two hops and two syncs. At a round trip of 30 ms that was 49 ms of a 50 ms tick.
The calm benchmark met its bounds, and so I took the cliff for a matter of longer distances. Two runs showed that it was the main problem at 30 ms too.

- In field-rogue the p99 handoff stayed at 165 to 200 ms for the whole four seconds of a silent or slow agency, long after the fail-over. With one mate missing a quorum needs
  the slowest of the rest, the cycle passes a tick, and the group falls behind until a block takes two ticks.
- In [the whole exercise](whole-exercise.md) the *median* was 145 ms with no fault at all. Busy machines and links had added a few milliseconds to each hop.

**The options.**

| design | a height takes, at 30 ms | why not |
| --- | --- | --- |
| as it was | 49 ms | |
| send the first prevote without a sync, and sit that round out after a crash | about 44 | It breaks the rule that a vote is on disk before it is sent, and moves the cliff by only 5 ms. Not built. |
| log the prevote before the parent commits, and send it after | about 44 | It needs all the machinery of the next, for the same 5 ms. Not built. |
| **prevote ahead, on a lock; propose ahead without a polka** | **about 31** | |
| precommit ahead too, and stage three blocks | about 22 | The log would need two locks, and the region a deeper undo. It would help only beyond 55 ms. Not built. |

Those times are sums of hops and syncs. [`docs/tendermint.md`](consensus-library.md#two-heights-in-flight) has the rules.
Both halves are needed: if the leader waits for the polka, its own cycle is still two hops and a sync.

**What it gave,** on twelve real machines, one run each, against `4349f8a`:

| p99, ms | before | after |
| --- | --- | --- |
| field, handoff | 96 to 97 | 96 |
| field-rogue, handoff in seconds 3 to 6, after the silent agency was replaced | 165, 174, 170, 126 | 110, 130, 111, 106 |
| field-rogue, handoff in seconds 9 to 12, likewise for the slow one | 139, 202, 191, 159 | 116, 118, 115, 111 |
| field-rogue, handoff overall (transfer is 50 more) | 190 | 176 |
| field at a round trip of 50, handoff and tick lag | not run here; 234 and 123 in a small world | 165 and 67 |

At 50 ms a batch from another server misses the second block after its own, which costs a tick however promptly the groups commit.

**What it costs.** On machines that are short of CPU it is worse: [the whole exercise](whole-exercise.md#at-caebdde-worse) took 9% more cores with it, and its stampede five times as long.

**Traps.**

- *A lost disk.* A replica used to vote again straight above the block that held its nonce. But it may have prevoted there ahead, on a parent that then lost to that very block.
  It now sits out one more height. The model finds the double vote in 18 steps.
- *Judging.* The leader is judged against the committed parent, which is after the prevote. So a replica that finds fault refuses the *next* block. A censor gains one block.
- *A late leader hid in the slack.* One that is 40 ms late no longer makes its group fall behind, and at a round trip of 50 ms it kept its seat: each height began late, which excused the next block.
  Its block is now expected from when it could have proposed ahead. A test of starved groups had failed too, with two leaders deposed. It passes since this and `4cd164b`, and which of them mended it is not known.
- *Two blocks to ask for.* Commands that only the leader had cost a round trip in both blocks that were in flight: the worst lag at 70 ms rose from 147 to 249. The first answer now brings the second block's too, which gives 162. The test that pins the figure of `docs/limits.md` was changed to that.
- *Taking turns to refuse.* A second reader found that one honest replica could refuse block h while another refused h+1, for ever. So one that finds fault does not prevote the next ahead.
  The same reader found that an outline sent before its proposal made a block look punctual. They did not accept 162 ms as being as strict as 147, and the 15 ms have not been won back.
- *Why the lock.* Prevoting ahead on one's own prevote would be sooner still. But then a block whose parent loses can get a polka, and several rules take a polka as proof that a block is valid.
- *Seed 7003348* failed the simulator's check for leaks, which wanted each server to be seen holding nothing for others. A server of many distant groups now always holds some proposal
  for the next height. The check leaves out just those messages.
- I first gave the model the goal of a polka before the parent's commit, and it was unreachable. The model's liar signs everything, so two honest locks *are* a commit. That is the argument for safety, found again.

## A leader's disk is off the path

Calm runs of field had 0 to 35 leader changes, against a bound of 10. I had blamed the download of the closing snapshot. The servers' logs showed a machine whose disk took 65 ms
over one sync, after which its 16 regions were taken from it. Syncs of 25 to 80 ms were in most runs' logs. A proposal needed the leader's vote at the height before to be on disk, so a slow sync stopped its blocks,
though the other three could have committed them.

A longer credit would have cost every real fail-over the same time. Instead a vote on disk now reserves four heights, and a restart doubts four. Doubt alone would make
each new leader after a blackout forgo its next block in turn, so it ends when the replica is elected with a block that is newer than its log. The model has the reservation, with two heights.
It is too small to reach an election, which has a scripted test.

It did not end the leader changes: the next two runs had 29 and 17. The logs then showed two more causes. Whole machines are held up, which no reservation helps. And I had not been wrong about
the closing snapshot, whose download still deposed a server's leaders. Since downloads grow more slowly (`231d9f2`), five runs have had 13, 0, 7, 12 and 0.
