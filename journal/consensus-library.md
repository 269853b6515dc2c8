# The consensus library: Malachite's driver

**The problem.** A server hosts some twenty replicas, each committing twenty blocks a second. A signature check costs
tens of microseconds and a sync hundreds, so the replicas must share them. That needs an engine that hands over *unsigned*
votes, and does no IO or timing itself.

| option | why not |
| --- | --- |
| Commonware Simplex | Signs as it votes, and keeps a journal and several tasks for each instance. It pipelines, which would help on a slow network. |
| Malachite's `core-consensus` or `engine` | They too must be given a signature before they go on, and flush their own log several times a height. |
| hotstuff_rs, AlephBFT | Threads or tasks for each instance; a fixed leader schedule, or none. |
| **Malachite's `core-driver`** | Taken. A pure function from inputs to unsigned votes. We write the log, the certificates, rebroadcast and catch-up. |

Only the last was built; the others were ruled out from their documentation and source. Version 0.8.2 is published, and we pin it.

**Does it serve hundreds of groups?** `cargo run --release -p baton-server --example groups` runs 400 empty regions
on four servers at 20 Hz. At commit 0241637, on a busy machine: 80,000 blocks, 474 µs each for all four replicas, of
which the profile gave Malachite **1.6%**. In the full evacuation it is 1.7% of a server. We had expected its maps and
clones to matter. They do not: the cost is in our own hashing, allocation and sockets.

**What we do differently from the usual host.**

- *The driver sees no signatures and one height.* A `Ballot` verifies and keeps the claims, with a bound on what a liar can
  add; the driver gets `()` for a signature, and a new one is made for each height. A height ends on a certificate, so a
  replica that may not vote follows the same path without a driver.
- *We log pledges, not inputs.* Upstream replays every input to rebuild the lock. We log only our own votes, the locked
  block with its polka, and the votes that took us to a later round, and walk a new driver to that state. That is
  less to write, and replay cannot come out differently. `spec/` shows that it is enough for safety, provided that the highest
  round of *any* vote is restored. For progress it was not quite: see "A crash just after a round change" in `bugs.md`.
- *Lost rounds end early.* After f+1 votes for no block, nobody waits out a timeout in rounds 0 and 1.

**The price** is that the layer where upstream has had its serious bugs is ours. Two of ours halted a group, and the
simulator found both.
