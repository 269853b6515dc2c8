# One signature per flush, or one per vote?

**The problem.** A server of the evacuation has a seat in about 21 groups, and votes twice a tick in each. It can sign each vote, or sign one
Merkle root over all the votes of a flush. The root saves curve operations on both sides, but every vote and every certificate must then carry
its path, and paths are sent, logged and hashed.

**Both were built.** Commit 2e9c9b6 has the loser behind a feature, and 392485e removed it. Only the signing differs: a flush is still one
sync, and one frame to each peer.

```sh
cargo build --release -p baton --features baton-server/signature-per-vote
chrt -r 1 target/release/baton run scenarios/evacuation.toml --set duration_s=10
```

Three runs each, alternately, of 8868328 with that change. The 32-core machine was shared with other work (load average 55 to 70), so the cores are
higher than on a quiet one, and the tails are noisy.

| one signature per | cores | p50 handoff, ms | p99 handoff, ms | p99 tick lag, ms | network, MB/s | disk, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| **flush** | 6.40, 5.67, 5.83 | 55, 53, 53 | 79, 64, 68 | 29, 14, 18 | 146, 145, 145 | 163, 163, 163 |
| vote | 9.40, 7.90, 9.21 | 60, 56, 59 | 97, 117, 76 | 36, 43, 26 | 113, 115, 111 | 149, 149, 149 |

No run had a leader change.

**The flush wins.** Signing each vote took 39 to 58% more cores, and was slower in each pair of runs. It is not free: the paths add 28% to the
network traffic and 9% to the disk's. That is 0.8 MB/s a server, against 0.07 of a core saved. Cores and handoff time are what we are short of.

**Not measured.** The loser checks its signatures one at a time. Checking a frame's as a batch would narrow the gap. A server with only one
region has next to nothing to share, and should gain nothing.
