# A fast fail-over, or few needless ones?

**The problem.** Whatever a leader is allowed to be late, its region stalls for when it stops. But if it is allowed too little, honest leaders are
deposed whenever the machine or the network hiccups, and each change is a stall too.

**The rule,** as it was before [`judging-leaders.md`](judging-leaders.md). A block is late by whatever it takes beyond the allowance, which is 10 ms + 1.5 x (the round trip +
our own lag). Lateness is a debt, and the leader goes when that reaches its credit. The credit is `limits.leader_credit_ms`, or twice this server's
worst hiccup of the last seconds if that is more.

**The first rule lost.** At a459de5 the credit was a fixed 60 ms, and the allowance 15 ms + 2 x our own lag. Starved of CPU and disk (load 85), it
made 3,232 leader changes in one run of the evacuation. That is why the credit follows the hiccups.

**A wrong guess.** At 40170a2 a quiet machine still had 0, 11 and 6 changes in 20 s, and the rule was the suspect. The cause was cold disk reads on the
main thread (`log.md`). With that fixed there were 0, 0 and 0 in 30 s.

## How much credit?

Commit 8868328, 10 s timed, with `--set world.limits.leader_credit_ms=N`; three runs each, alternately. The 32-core machine was shared with other
work throughout. Since then, 3c76c4f has stopped a run of short terms from doubling the hiccups' part of the credit; that is not measured here.

**Bad leaders.** `evacuation.toml` under `chrt -r 1` (load average 44 to 104), with two faults: the leader of [8, 6] is paused from 2 s to 4 s, and that of
[3, 3] sends 40 ms late from 7 s on. All in ms.

| least credit | paused: longest stall | paused: p99 handoff | slow: replaced after | slow: longest stall | slow: p99 handoff |
| --- | --- | --- | --- | --- | --- |
| 10 | 158, 300, 170 | 152, 379, 152 | 233, 973, 277 | 80, 119, 75 | 81, 214, 82 |
| **30** | 129, 101, 168 | 109, 102, 154 | 219, 117, 227 | 79, 78, 80 | 82, 53, 82 |
| 60 | 166, 160, 161 | 152, 152, 152 | 221, 225, 224 | 80, 76, 96 | 81, 81, 84 |
| 150 | 218, 337, 218 | 203, 352, 205 | 483, 549, 527 | 78, 79, 86 | 83, 99, 87 |

Each run had the 11 changes that the faults call for, and the second at 150 had 3 more. The second at 10 was slow throughout (p50 handoff 155 ms).

**No fault,** so every change is needless. They are counted over 15 s with the warm-up, in 208 groups. The noisy runs are `evacuation.toml` at ordinary
priority. The WAN is `wan.toml`, a 30 ms round trip, under `chrt -r 1` (load 47 to 67); other real-time work overlapped the first runs at 10 and 30.

| least credit | noisy: load at the start | noisy: changes | noisy: p99 handoff, ms | WAN: changes | WAN: p99 handoff, ms |
| --- | --- | --- | --- | --- | --- |
| 10 | 70, 61, 60 | 567, 183, 830 | 4,477, 588, 3,858 | 0, 0, 0 | 232, 239, 283 |
| **30** | 92, 72, 89 | 304, 104, 505 | 1,100, 295, 4,774 | 0, 0, 0 | 562, 224, 248 |
| 60 | 91, 69, 128 | 46, 100, 588 | 287, 76, 2,180 | 4, 0, 0 | 235, 228, 326 |
| 150 | 88, 68, 110 | 165, 0, 531 | 1,359, 78, 1,582 | 0, 0, 0 | 246, 210, 259 |

**30 stays.**

- 10 bought nothing, presumably because twice the worst hiccup was always more on this machine. It had the most needless changes in every round.
- 150 costs a handoff at least one tick more under a paused leader than 60 does, and keeps a slow one twice as long.
- 60 is close. It costs a tick under a paused leader in two runs of three, and that is the number that we care about most.
  On the noisy machine it did better than 30 in two rounds of three, so it is the setting for servers that must share their cores.
- On the WAN the credit makes no difference that we can see: the allowance has the round trip in it already.

**Left.** No setting makes a starved machine calm: the worst runs got only 2.6 to 4 cores of the 6 that they needed, and even 150 made 531 changes. The other
work came and went, so the noisy columns are a rough order and no more. Every run kept every promise.
Since 67dc121 the allowance also follows how slow the mates are, which does what no setting did: [`overload.md`](overload.md).
