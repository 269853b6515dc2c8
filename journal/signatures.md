# Who checks signatures: the library

**The problem.** After a key's first 32 signatures, our own code checked the rest, with tables of the key's multiples
([`cores.md`](cores.md)). Hand-written cryptography is a risk, and it had been compared only with a plain check in a warm loop.
The rule for keeping it was that it must clearly save the servers' cores.

**The choice.** `ed25519-zebra` checks every signature, one at a time. Ours is at d858d80, and the library's two variants are at d933760.

## One signature

`cargo run --release -p baton-protocol --example signatures`, at d858d80. It has 48 keys, and evicts the caches before each poll.
These are median µs for one signature, on a quiet 32-core AMD EPYC without AVX-512 IFMA.

| signatures in the poll | 1 | 2 | 4 | 8 | 16 | 32 | one warm key |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **zebra, one at a time** | 49.2 | 44.7 | 42.3 | 40.9 | 40.3 | 40.5 | 39.7 |
| zebra, in a batch | 66.7 | 44.4 | 33.3 | 27.5 | 23.3 | 23.3 | 56.8 |
| dalek's `VartimeEdwardsPrecomputation` | 53.4 | 49.1 | 47.5 | 46.5 | 46.0 | 45.8 | 38.0 |
| dalek's `EdwardsBasepointTable` for each key | 42.1 | 38.8 | 37.5 | 36.8 | 36.5 | 37.1 | 35.8 |
| ours | 38.2 | 33.6 | 30.8 | 29.3 | 28.1 | 27.6 | 24.3 |

On a busy Xeon with IFMA, ours won only when warm (16.7 against zebra's 33.3). Cold, it took 68.8 against 56.6 in a poll of one,
and 32.8 against 36.9 in a poll of eight.

## How many come in one poll

The evacuation at d933760, with `BATON_LOG=poll=trace`: 333,000 signatures in 90,500 polls that had any, or 3.7 in each.

| signatures in the poll | 1 | 2-3 | 4-7 | 8-15 | 16 or more |
| --- | --- | --- | --- | --- | --- |
| share of the polls | 35% | 28% | 29% | 8% | 1% |
| share of the signatures | 9% | 18% | 47% | 22% | 4% |

## Whole servers

`baton-lab run scenarios/evacuation.toml --set duration_s=15 --baton PROGRAM`, five times each in turn, on the same EPYC.
The load came from the same `baton-lab`, and every audit passed.

| | cores | median | p99 command, median ms | p99 handoff, median ms | memory, GB |
| --- | --- | --- | --- | --- | --- |
| ours | 5.72, 5.16, 5.04, 4.88, 5.18 | 5.16 | 74.6 | 57.9 | 2.77 |
| `EdwardsBasepointTable` (feature `key-tables`) | 5.76, 5.42, 5.37, 5.49, 5.62 | 5.49 | 75.0 | 57.6 | 2.54 |
| **zebra** | 5.79, 5.32, 5.33, 5.53, 5.47 | 5.47 | 74.7 | 58.2 | 2.49 |

## Why the library

Ours was lowest in all five rounds, so its saving of about 6% is probably real. But that is less than the spread of its own runs,
it shortens no latency, it takes 11% more memory, and with cold caches it did not appear on the other processor. That is not a clear win.
**The price** is about 0.3 cores in the evacuation, whose bound is 6.

Dalek's tables saved nothing on whole servers, and would still leave the verification equation to us.

**Batches came [later](remaining-costs.md#batches), for commands.** From the tables above we estimated that they could win back at most 0.2 cores. A server would have to
gather a poll's signatures before it handles any frame, and one forged signature would make it check the whole batch again singly.

**A wrong guess.** The warm loop had shown 22 µs against 40, and we took that for the saving. On a server the tables are cold.
