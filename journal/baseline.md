# The baseline

The baseline is **`d4a333e`**, the first commit that did the main job from start to finish: real servers, signatures, TLS and syncs,
and an audit of every tick. Each of its three runs of `baton run scenarios/evacuation.toml` exited 0, with no handoff open and
no command lost or unanswered. They alternated with three of `8868328`, as release builds on an otherwise idle 32-core virtual machine.

| three runs each | `d4a333e` | `8868328` |
| --- | --- | --- |
| p50 handoff, ms | 59.1, 59.7, 59.8 | 53.7, 53.6, 53.5 |
| **p99 handoff, ms** | 64.5, 64.8, 68.9 | 57.6, 57.6, 57.6 |
| p99.9 handoff, ms | 67.7, 67.7, 175.3 | 59.4, 59.7, 102.6 |
| p99 tick lag, ms | 14.5, 14.9, 18.6 | 7.6, 7.6, 7.6 |
| p99 command, ms | 81.8, 81.5, 95.8 | 77.3, 76.8, 77.0 |
| **cores** | 6.32, 6.12, 6.21 | 5.44, 5.37, 5.21 |
| memory, MB | 2,096, 2,092, 2,099 | 2,733, 2,721, 2,722 |
| network, MB/s | 136, 136, 138 | 147, 147, 147 |
| disk, MB/s | 815, 817, 819 | 191, 191, 191 |
| bounds missed, of 13 | 2, 2, 3 | 0, 0, 0 |

In these runs the baseline missed the bounds on cores and on commands every time, and the one on p99.9 handoff once.
By medians, p99 handoff has fallen by 11% and cores by 14%. One tick of any handoff, 50 ms, is fixed: what lies above it has halved.
Memory has risen by 30% and traffic by 8%. The third run of both commits had a long tail, whose cause was not looked for.

[`earlier-figures.md`](earlier-figures.md) has a later comparison, with `ae8a1e2`. There the baseline met every bound in one run of three.

## For the work on links and timing

That baseline is **`6e62f66`**. It is `801818b` with changes to the lab alone: [links of finite size](imitated-links.md), slow disks, the stampede's
people as the scenarios now describe them, and the report's new keys. Its product is that of `801818b`, so it can run every new scenario that has no amendment and no clock.
Compare its `transfer_ms` with later commits' too, since their `handoff_ms` gains a tick by releasing ahead.

## Format 11 against the baseline

A quiet AMD EPYC of 32 cores played the whole of `evacuation.toml` with each in turn. Every audit passed, and every command was answered.
The baseline releases nothing ahead, so its handoff is to be compared with today's transfer.

| three runs each | `d4a333e` | `d01c5945` | aim |
| --- | --- | --- | --- |
| p99 handoff, ms | 63.9, 64.8, 63.5 | **9.2, 9.3, 8.9** | 25 |
| p99 transfer, ms | the same | 59.2, 59.3, 58.9 | 65 |
| the slowest transfer, ms | 119, 85, 92 | 62, 64, 62 | |
| p99 command, ms | 80.5, 81.3, 79.7 | 77.9, 78.3, 77.6 | 80 |
| cores | 6.0, 5.9, 5.7 | 5.4, 5.5, 5.2 | 3.6, missed |
| memory, MB | 2,092, 2,096, 2,094 | **2,988, 2,938, 2,997** | 2,500, missed |
| network, MB/s | 136 | 25 | 20, missed |

With no distance, a transfer is the tick that it must wait for and 9 ms, where it was 14. The rest of the handoff's gain is the release ahead.
