# What a bad leader costs a stampede

## The problem

`field-stampede.toml` was [slower than in the release](one-tick.md): a p99 handoff of 466 to 502 ms against 321 to 387, and a bystanders' lag of 207 to 256 against 112 to 169.
The crowd crosses in 240 batches, so its p99 is the third slowest batch. The bystanders' p99 is about the seventh latest tick of the destination's crew. So both are decided in the second around one change of leader.

## Where the time goes

`lab/drill/tests/leaders/stampede.rs` has two crews in made-up time, where only hops cost anything. For the rest, servers logged each step of one run with 60 regions and 12 servers, on a shared machine and with debug assertions.
It had a p99 of 405 (transfer at most 455), and bystanders 185. The code was that of `083df497`. Times are in ms.

**The censor's slowest batch**

| | made-up time | real servers |
| --- | --- | --- |
| Under an honest leader, until the destination commits | 39 | 116 |
| The first block that leaves it out costs 50 of a budget of 60 | 50 | 60 |
| The second brings complaints, and the leader has two heights to heed them | 100 | 102 |
| Round 1, beyond a usual height. Five batches are executed by the proposer, and then by its mates | 15 | 77 |
| From that commit until a client has verified it: 1.4 MB of events. It is 30 for one batch | | 150 |
| | **204** | **505** |

The first and last real figures are by subtraction. Each block that a censor gets so costs about 85: a tick, and 35 for the larger lump.

**The slow leader,** whose messages take 70 more. In made-up time its first round times out, and the slowest batch takes 109. On real servers the wait is some 7 longer, so its blocks are taken:

| height | what happens | its first tick's lag |
| --- | --- | --- |
| 1 | It is 63 late. Two mates complain. The third has budget left, and joins them after its precommit. | 83 |
| 2, 3 | So the leader has two heights from the next one on. | 77, 101 |
| 4 | Its block is executed (6), and then refused. Round 1 takes 97. | 167 |
| 5 | **The successor begins to build only now,** with three ticks due. That takes 93 more. | 169 |

After the censor, the successor's second block had a lag of 196. It was charged for that, and handed over.

**The forger** is refused at its first block, and its slowest batch takes 69, or 228 on real servers.

## What was tried

**None of this is in the product,** because of the two bad runs below. The code is in the history, at `27644490`.

- **A block that again leaves out a long batch which every seat holds is refused at once.** The leader has said that it has the batch, and its mates said so before the votes that it needed in order to build.
  In made-up time the censor's slowest batch falls from 204 to 104. **A censor that does not admit to holding the batch lasts as long as before.** No new complaint rests on a leader's lateness.
- **Round 1 begins sooner.** The next seat proposes as it refuses a false block, which takes the forger's from 69 to 54. It refuses a clinging block without executing it, which was not timed by itself.

`field-stampede.toml` with `duration_s=18` and `warmup_s=2`, on 32 cores. The first two rows ran in turn, and so did the last two, with tracing on. Every audit passed. Times are p99s.

| code | stampede's handoff | all transfers | bystanders | changes of leader | failed rounds |
| --- | --- | --- | --- | --- | --- |
| proposing ahead in round 1 | 512, 489, 540 | 550, 513, 540 | 277, 243, 292 | 5, 5, 7 | 3, 3, 4 |
| that, and refusing the censor | 857, 394, 339 | 857, 425, 379 | 466, 199, 199 | 5, 5, 5 | 5, 3, 3 |
| all three | 317, 433, 301, 330 | 364, 439, 332, 375 | 180, 234, 146, 190 | 3, 5, 3, 4 | 3 each |
| those two alone | 342, 293, 335, 337 | 382, 337, 378, 387 | 182, 156, 200, 158 | 4, 3, 4, 3 | 3 each |

## Against the release

The same short runs with those two changes, in turn with `89dbdb8d`, on a quiet host. Each side's two programs came from one build, with thin LTO. Every audit passed.

| code | stampede's handoff | all handoffs | all transfers | bystanders | changes of leader | failed rounds |
| --- | --- | --- | --- | --- | --- | --- |
| release | 380, 383, 295 | 354, 372, 292 | 404, 422, 342 | 156, 124, 132 | 36, 33, 33 | |
| new | **768**, 323, 322 | 718, 300, 312 | 768, 350, 362 | 323, 176, 179 | 4, 4, 4 | 5, 3, 3 |

**Of 14 runs that refused the censor early, two had five failed rounds,** a stall of 480 or 496 under the censor, and a p99 of 768 or 857. That is worse than before, and was not traced.
The guess is that the mates do not all refuse the same block, so that one locks on it. Complaints make them agree first.

## What failed

**Letting the successor propose ahead on its block of round 1** showed no gain. We also blamed it for the extra failed rounds, which was wrong.
It is the commit "Let a new leader propose ahead on its own block of a later round".

**Holding a leader to complaints one height sooner** was not built. An honest leader may have built that block before it hears them, and its round would fail.

## What is left

Even with the changes, the bounds of 220 and 150 are **missed**. The slow leader then mostly sets both figures: it gets three or four blocks, and a failed round of 90 to 120. A block of three batches then takes 55 to 120 to reach a client.
