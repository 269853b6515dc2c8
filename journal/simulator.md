# The simulator

**The problem.** Most of the code for recovery runs only when two or three faults meet within milliseconds. Drills on
real processes reach few such meetings, and cannot repeat one. So `baton simulate` runs the servers' `Node`, the client's
`Session` and the drill's liars in one thread, and one seed decides everything else. `bugs.md` lists what it found.

## What a seed is

Two to five uneven regions on 4 to 14 servers; f is 1 in nine seeds of ten, and otherwise 2 or 3. The limits are so low that
checkpoints, trimming, recycled segments, holds and quotas all happen within seconds. Faults strike for 4 to 9 s. Then the
world has 15 s to become healthy, and must stay so for 1.2 s: every region and honest replica on the clock and voting, no old
release open, every command answered, and a snapshot of the whole world given.

| plot | seeds | what else is demanded |
| --- | --- | --- |
| storm | 88% | a few of 24 kinds of fault, often; after the healing, up to f of a group may stay dead or lying |
| calm | 8% | one liar at most: no honest leader is deposed, and a lying one is |
| fork | 4% | f+1 twins fork a region: it is proven, and the neighbours freeze their borders and tick on |

Throughout, the wire is read: an honest server signs once in a slot, honest commits agree, and each rests on 2f+1 votes that
were really cast. No honest server is convicted, spins, or gives up its votes with an intact disk. Then the audit has its say.

## Signatures

A seed makes thousands of signatures, and each is checked by several servers and clients. One cache for all the verifiers
would still leave the signing and the first check, so it was not built. Instead 99 seeds in 100 sign with a keyed hash of the
public key and the message (`testing::use_stand_in_signatures`). Everything above the curve operation is the real code: trees,
domains, serials, quorums, and the budgets that count checks. It is forgeable, which matters to no liar here, as they sign only
with their own keys. Only code can turn it on, and a real world rejects it. The other seed uses Ed25519.

A seed costs about a quarter of a CPU-second: 1,500 seeds took 395 s, built without LTO, on a machine with twice as
many busy threads as cores. The profile is flat: BLAKE3 about 12%, allocation and copying about 15%.

## Lessons

- **Twins need blinkers.** They are one `Machine` that holds two nodes. A peer's pulse
  would show each twin the other's signatures, and both would stop voting, so that field is taken out of what they hear.
- **A blunt planted bug proves little.** Lowering `World::quorum` stopped every region at tick 0. It was caught, for the
  wrong reason, and was replaced with one that shortens only the quorums of certificates.

## Long sweeps

| commit | seeds | failed |
| --- | --- | --- |
| `d01a806` | 100000..129000 | 102471, 106582, 107240, 123322, 126773 |
| `01620f7` | 400000..424000 | 410358 |
| `34bd7b5` | 500000..553000 | none |

The slowest recovery in the last took 13.2 s of its 15, in seed 518485.

## Changes to the test itself, reviewed

Each was reviewed by someone who had not written it.

- **Agencies that command had no servers** (`34bf7ac`). The reason was sound: a flood spends its own agency's
  quota. But it was **less strict than it should be**. No honest server passed on its own agency's commands any more,
  which is the usual case and has a budget of its own, and no agency commanded while its server told any of the other lies.
  Now, in half the worlds, one commanding agency has servers, and they may tell every lie but the flood.
  That mend (`2e689d2`) is **as strict**: it removes no demand and no seed. But it reaches that path more than it tests it. A server made to
  refuse all such relays passed seeds 0..200, presumably because clients send to every replica themselves.
- **A backlog got extra time, of its length over the quota** (`8308ec9`). **Not as strict, and withdrawn.** It summed all
  agencies' and regions' commands over the lowest quota, and added that to the whole 15 s. And it hid a bug: about half
  of the quota went on copies (`bugs.md`). At least three of seeds 100000..129000 passed only by it. The bound is 15 s again.
- **Losses could cut off the observer** (seed 126773). It and the commander are never to be cut off, and so may not be told
  `Trimmed`. Yet overlapping losses broke its connections for 6 s, with 2.85 s of history kept, so `Trimmed` was the truth. The old
  test was wrong. But `3680376` spared those two clients in every other half second of every seed, and was **not as strict**.
  Since `3a31552` they are spared for half a second only when losses have gone on for nearly as long as history is kept. Until then, a run is as it was before `3680376`.
  The table is for a client made to shun a server after nine quick breaks, in the 144 of seeds 0..5000 with long losses and few other kinds of fault.

  | the two clients are spared | seeds that catch that client | seed 126773 |
  | --- | ---: | --- |
  | never | 16 | fails |
  | every other half second | 0 | passes |
  | from 1 s before their history could go | 9 | not run |
  | **from 0.5 s before** | 11 | passes |
  | from the moment that it could go | 12 | passes, but a sound client may by then be too late |

  Either way of sparing steers seeds. The five that failed before `df9135f` pass under both at `3d205f3`, so it was the client's fixes that mended them.
- **A client may allege a fork if one comes** (`4761f8e`). Stricter than `b872288`, but **not as strict as the test before that**: the fork
  nearly always comes, and then bore out any earlier false alarm. A client made to allege one at the first block passed all 25 forks of seeds 0..500.
  Since `3fb49da` honest servers must already have precommitted two blocks at one height, and it fails all 25. In 321 forks, none came without that.
- **An idle world is made to cross a border** (`00f7de6`, seed 5139656). It hides no broken promise, but was **not as strict**: one crossing after the
  healing met the demand that a run not be idle. With rules made to leave every plan but `Goto` standing, 56 of seeds 0..300 failed before it, and none after.
  Since `fe9f3cb` the test of those seeds fails if any needs forcing, as 65 then do. That steers no seed. A long sweep still passes an idle one.

A second reader held these against `c6a57eb`, and found no other check loosened in the simulator, the audit, the commands' tests or the scenarios.

- `3a31552` is **stricter**, though not loss by loss. In seeds 0..1000 it spares 333 losses in 10 seeds, where the old rule spared 4,859 in 118. Of the 333, 176 fall where the old rule spared none.
- `3fb49da`, `bcfe802` and `c50a62f` are **stricter**: each only narrows an excuse.
- `524e36c` is **as strict**. It moves only exported places, which no verdict reads. An export now shows even a stray entity inside its region; the audit still finds it `Astray`.
- `7edb2dd` is **as strict**, by reading. It skips only cases that differ in mended signatures, in steps with no receiver, or in bytes that do not decode.
  That holds while a server reads nothing past its first such byte, which the penalty for one ensures.

## Planted bugs

`make planted` applies `planted/simulator.toml` to a copy of the tree, one bug at a time. A seed counts only if it passes without the bug.

| bug | of seeds 0..200, fail at `ba050af` | the first, by what |
| --- | --- | --- |
| a quorum one short | 200 | the wire: a commit rests on two votes |
| a refund on timeout | 75 | the audit: `WrongSettlement` |
| a verdict at a tick earlier than its release's | 138 | the audit: `EarlySettlement` |
| a replayed batch accepted | 3 | a release stays open, and the audit: `ConsumedOutOfOrder` |
| a vote sent before the sync | 71 | a server gives up its votes. In an earlier run, 20 had two signatures in one slot |
| a second proposal after a crash | 37 | the wire: two signatures in one slot |
| voting straight after a wipe | 6 | the wire: two signatures in one slot |
| a signature not bound to its region | 2 | an honest server is convicted |
| a signature not bound to its round | 3 | an honest server is convicted |
| a lock forgotten in a crash | 30 | honest replicas commit two headers |

A signature's binding is tested by a liar that passes off two true votes from different regions, or rounds, as one slot's.

## What it does not reach

- The transport and the real `Folder`. The network here is a model of the one, and the disk of the other's promises.
- Size and overload: a turn takes no time beyond its syncs, no block is ever full, and a checkpoint is one chunk.
- Rot under a running server. Corruption strikes a stopped one, and a hit on the log's last flush counts as a rollback.
- `trust_disk`, and more than f forgotten disks.
- A forked region's entities: after a fork, the audit is asked only to find the fork. And colluders who certify two streams, but
  never show two headers for one tick or height, could still stall a neighbour whose replicas have read different ones.

## Sweeps of 100,000

Each 100,000 takes about 90 s on 160 cores.

| commit | seeds | failed |
| --- | --- | --- |
| `afa6428` | 1000000..1100000 | 15, of five kinds; all pass at `3ec4c02` |
| just before `b872288` | 1100000..1200000 | 2; they pass with `3ec4c02`, as does the whole range |
| `ece8ab3` | 2000000..2100000 | 2; they pass at `774ed55`, as does the whole range |
| `774ed55` | 3000000..3100000 (5,000 were not collected) | 3024556, 3085631, 3090814: a backlog at the quota (`quota.md`) |
| `f00a1a9` | 4000000..4100000 | 4014877, 4088756: a rider that the client could not find |
| `df9135f` | 5000000..5400000 | 5139656, 5270391, 5271554: three new kinds (`bugs.md`); they pass at `00f7de6` |
| `5374efd` | 6000000..6200000 | none |
| `ae8a1e2` | 8000000..8150000 | 8122025: a hidden lock (`bugs.md`); it passes at `f88fbb2` |
| **`ba050af`** | 9000000..9200000 | **none** |

In the last, each of the 81 kinds of fault, lie and path of recovery that are counted was reached; the rarest, a rejected checkpoint, 188 times. The slowest recovery took 14.1 s.
Four of the last 950,000 seeds failed, each for a new reason, so a sweep of a few hundred thousand more may well find another.

**A wrong guess.** Of the five before `df9135f` I had read three, and took all five for one backlog. Of 3090814 I had read only the end, and
thought that it asked more than any client could do, so that the bound should change. Its first hundred ticks after the healing were nearly all
waste. The bound is still 15 s, and the faults were the client's.

**That bound is not beyond reach of a seed.** Up to 560 commands can wait, and one region may take only 20 a second from an agency. A seed that gives
nearly all of them to one agency and one region cannot pass. None has been seen; the slowest of the 400,000 took 12.7 s.
