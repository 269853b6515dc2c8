# Breaking the shared chain

The regions of a patch came to share one chain. The tests that were there had been written for a chain in each region.
This is what a reader who wrote none of the change did to break it, and what that reader made of the tests that were changed.

## What found what

| way | found |
| --- | --- |
| Reading as an adversary, and then scripting each suspicion | [L400](bugs/L400-a-fetch-across-a-merge-stopped-the-server.md), [L401](bugs/L401-batches-without-proof-after-a-split.md), [L403](bugs/L403-a-region-short-of-a-pause.md), [L404](bugs/L404-a-pause-in-the-middle-of-a-merge.md) |
| The scripts themselves | [L405](bugs/L405-a-newcomer-was-not-shown-the-split.md) |
| The first 230 seeds with large crews and merges | [L406](bugs/L406-a-leaver-with-some-siblings-never-asked.md), [L407](bugs/L407-a-closing-that-only-a-liar-could-prove.md) |
| 810 seeds after those fixes | one failure, which is unexplained: see the end |
| The old liars aimed at each sibling, and three new ones | nothing in the product |
| The model, in 1,955,799 states | nothing. Each of its six flaws has a counter-example, of 7 to 15 steps |

None was a fork or a lost entity. Most needed heights that differ or a chain that splits, which the old fixtures never had and the old seeds seldom had.
Reading also showed that a leader's loan was charged by a part's height and not by the chain's, so one delay could count once for each merged region. That was changed, and has no test.

Two suspicions were wrong. A crash cannot leave half a lock, since a flush is kept or dropped whole. And a restart on a checkpoint does
not lose a region's place on the chain, since a checkpoint is loaded only if a later block vouches for it.

## Liars that had stopped acting

A crew reads votes, polkas and outlines only if they are addressed to its anchor. `forge`, `flood`, `grind`, `hoard` and `replay` sent theirs to any region, and `wedge` fell silent
in one sibling while it went on leading. All of them still counted their acts. So a test now hands a server each of `forge`'s forgeries for mates, and demands that very refusal.

The thieves, the censor and the forger spoilt every part, so the anchor's refusal hid whether any other part was checked. Now a fault that aims at a region spoils only that one, and so do half of the simulator's.

The new lies are `splice`, `smuggle` and `scatter`. They are drawn only in the seeds with large crews, so that every other seed keeps its faults.

## Verdicts on the tests that were changed

Upgraded and split worlds still have a chain for each region, so a test that stays on those still tests the product. It is not enough if its promise also holds on a shared chain.

| test | verdict | on a shared chain |
| --- | --- | --- |
| all of `group/tests/scripts` | As strict for one part. It reaches no rule that needs two. | `server/tests/node/chains` has those rules. Its 420 stories were not told again. |
| `lies/tests`, and `ahead` | Sound, but it left no liar on a shared chain. | `lies/tests/shared_chain.rs`, near and far, against each region |
| `leaders/asking.rs` | Sound. | Added. One leader has all the regions, so the half megabyte is now for a patch, where it was for each of its leaders. |
| `leaders/framing.rs`, `sieges/wear.rs` | Sound. | Added, with the same bounds. The sieges are at f = 1 only. |
| `hostile/bulk.rs`, `hostile/measured.rs` | Neither needed several leaders. | Each runs on both, with the same bounds. |
| `a_failed_leaders_regions_go_to_all_its_mates` | Sound. A chain has one successor. | Does not apply. |
| `servers/durability.rs` | Sound. One region cannot halt beside a running sibling. | One chain halts beside another. A planted bug that left siblings' locks out of the compaction was **not** caught by it, and why was not found. |
| `node/unlike_replicas.rs` | Sound. On a shared chain a replica that lacks its state does keep its server from voting. | A sibling without its checkpoints, and a server that has rejoined only the old anchor |
| `node/packed.rs`, in under half the bytes | Sound. | 69% for two regions, with half as many votes |
| `servers/overload.rs`, which counts leader changes | As strict: one change for each region is one for the chain. | It is on one. |
| `setup`'s placement, leaders turned into stewards | Sound for stewards. That no leader sits on both sides of a border is no longer true. | |
| the simulator's `may_wait` | Weaker, and rightly: a region now waits for its siblings' newcomers too. | |
| the known issues' solo seeds | **Wrong.** Only the judge's world was made solo, and the servers ran shared chains. | Mended. G303 and G305 now try many takes, as R30 does. G303 shows on shared chains too. |

Another reader, who had written none of them, then judged the simulator's changes:

| change | verdict |
| --- | --- |
| Who has voted, and which blocks honest seats have backed (`6ce788a8`) | As strict. A vote is for every part of its block, and it counts only for the siblings of its own edition. On solo chains nothing changes. |
| `may_wait` (`8b09175a`) | No wider than one chain needs. Only a dead or lying newcomer of a sibling, in the very next amendment, is an excuse, and never in an impatient world. |
| The expected failures of G303, G305 and R30 | Fifty takes are stricter than one, with the same seeds and symptoms. But they ran on solo chains alone, so a fix that missed the default layout would have passed. **Mended:** they seek on both. |

## Left open

- Seed 20003000000000010 failed once, and again in its take 5 after other changes: 20 s after the healing, the council had not enacted a bill. It had just moved, and had
  exactly a quorum alive. Every region played on. The cause was not found.
- The fuzzer's rogue led region 1 of its town, which now shares the first region's chain and leader. The crews' certificates have property tests, and no run of the fuzzer.
- The model has one round for each height, and no prevotes ahead. The models of rejoining and of proposing ahead have those, for one region.
