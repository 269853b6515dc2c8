# Testing the tests

**The problem.** With sixteen one-line bugs planted at once, `cargo test --workspace` passed. One of them let a lone liar certify
any block. Some checks were never challenged. Others were challenged only by a forgery that was wrong in two ways, so a second check hid the gap.
A first mutation run agreed: in `protocol`'s `border.rs` and `seal.rs`, 11 of the 22 mutants that built survived the crate's own tests,
among them "every parcel matches its header".

## What we do

- **One flaw for each test.** A test first shows that the genuine value passes, then changes one thing, and asserts the specific refusal.
  In `protocol` the samples are signed by hand with the quorums written out, because a fixture that asks the crate for its quorum repeats the crate's mistake.
  Each signed or hashed value also has one bit changed in each of its bytes.
- **The audit gets short histories, written by hand**, and must report exactly the violations that are due. The older tests doctor a long run,
  which breaks several rules at once, and ask only that one violation is among those found.
- **`make mutants`** runs cargo-mutants, and fails on a survivor that has no stated reason.
- **`planted/`** holds what cargo-mutants cannot make: a deleted statement, a dropped clause, a comparison of half a pair.

## Making it cheap

| choice | why |
| --- | --- |
| each job keeps its own tree and build folder | cargo-mutants alone builds every dependency again for each job of each run |
| only the mutated crate is unoptimised | a mutant of `protocol` builds in about 1 s on a quiet machine, and signatures stay fast |
| the audit's mutants meet only `tests/alone` | its older tests took 16 s unoptimised, for each of 865 mutants |
| a mutant is named by its change and its line of source | cargo-mutants' own names have line numbers, so any edit would void the lists and `ITERATE=1` |

## Figures

From `make mutants CRATES="protocol audit" ITERATE=1`, built up over several runs while both crates were still changing.
A run without `ITERATE` has not been made since.

| crate | mutants | do not build | caught | hang | survive, with a reason | survive, with none |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `protocol` | 725 | 98 | 615 | 4 | 8 | 0 |
| `audit` | 926 | 75 | 818 | 2 | 31 | 0 |

A mutant that breaks a constant assertion counts as not building. A hang is any run of over 30 s and six times the usual, and the machine was
overloaded, so those six are less certain than the rest. The survivors give the same result, or change only speed, memory, a default or a debugging text.

The client was measured in two parts. Its files for the clock, commands and a group's status have 235 mutants: 32 do not build, 190 are caught, and 13 survive with a reason.
Of the 393 in its files for blocks, checkpoints, snapshots and searches, 320 were tried, and each survivor has since been given a test or a reason.
The end of `feed/region.rs` has not been tried.

### The replica, the server and the region

| crate | mutants | tried | do not build | caught | hang | survive, with a reason | survive, with none |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `group` | 1,434 | 1,434 | 265 | 1,097 | 8 | 64 | 0 |
| `server`: `node/`, `subscribers.rs`, `rate_limits.rs`, `peer_outbox.rs` and `tuning.rs`, before time slices | 346 | 346 | 66 | 233 | 16 | 31 | 0 |
| `region` | 971 | 971 | 114 | 839 | 5 | 13 | 0 |

`group` was run whole with `make mutants CRATES=group`. Four survivors of that run were then given a test or a constant assertion, and tried again,
as were the eight mutants that were added or changed afterwards. The other two rows are built up from several runs with `ITERATE=1`. Some of those came before the code took the glossary's words,
and their results were matched to the new names by their order in each file. A mutant that found no match was tried again.
The machine was overloaded, so the hangs are less certain than the rest.

**Never tried** is what time slices have since added to those files of the server, or changed in them. They now have 500 mutants, and 203 have no result:
all of `node/time_slices.rs`, `node/events.rs` and `node/chunk_requests.rs`, and parts of `node/peers.rs`, `node/clients.rs`, `node/mod.rs`,
`subscribers.rs`, `rate_limits.rs`, `peer_outbox.rs` and `tuning.rs`. So `make mutants CRATES=server` may find survivors that are not listed.

**Not in the table** are the server's other 408 mutants. The store, `disk.rs` and `backfill.rs` have 392 of them. They were run earlier
and their survivors are listed, but no figures were kept. Nothing shows that the 16 in `shell.rs` and `error.rs` were ever tried.
`testing.rs` is left out on purpose. Twenty of the server's 31 survivors were not tried again after they were listed.

## What it found

- The audit accepted a served checkpoint that had a border with a region which is no neighbour, whatever entities were frozen at it.
- The audit let a region take a rider off its vehicle with no command, in the tick in which the vehicle turned at the world's edge.
- The transport's test of an oversize frame sent only the length, after which silence closes a link in any case. The new test sends the whole frame.

No bug was found in `protocol`, `group`, `region` or the server's node. But in the last three, these changes passed the crate's tests, and now do not:

- An entity never woke from a leg of more than 1,024 ticks, and rules could move one at three times its speed.
- A replica passed on commands with no rate limit, or one list more than the leader keeps room for. Either lets an agency have an honest leader blamed.
- A leader filled a block past its limit, or past an agency's budget.
- A deposed leader could depose its successor by lying again.
- An agency's share of a server grew with the number of its servers, where they should divide it.
- A server took the sequence number of its own last sync for proof that its disk was old.

**A wrong guess:** that the audit's existing tests would do for mutation. They were too slow, and that run was given up after about 70 mutants.
