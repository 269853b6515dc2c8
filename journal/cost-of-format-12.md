# What the first fixes of format 12 cost

Senders now pay for their hashes, blocks are checked for their place, long legs are rounded down, and a gateway keeps one budget of memory. Any of these could have slowed a handoff.

`91fc6f47` and `bc6de555` ran in turn, three times each, on an otherwise idle machine of 32 AMD EPYC cores, built with `cargo build --release`:

```sh
baton-lab run scenarios/field.toml --set duration_s=30 --report field.json
baton-lab run scenarios/field-stampede.toml --report stampede.json
```

All twelve runs kept every promise. The figures are the p99 in ms of each run, and the transfer is 50 ms more than the handoff.

| | `91fc6f47` | `bc6de555` |
| --- | --- | --- |
| field, handoff | 23.2, 24.0, 33.3 | 24.0, 23.8, 26.8 |
| field, command | 167, 166, 169 | 165, 164, 166 |
| stampede, the crowd's handoff | 235, 162, 240 | 214, 166, 113 |
| stampede, other handoffs | 73, 71, 80 | 71, 71, 71 |
| seconds of CPU for both scenarios | 1,054, 1,031, 1,128 | 1,033, 1,076, 1,049 |

No cost shows, and no gain is claimed. The host took CPU away in the third pair. A tester had seen a crowd's p99 of 84 to 143 ms against 59 to 111, on an overloaded machine, which these runs do not confirm.

**Not timed:** the gateway's reads, which now follow neighbours and make roll calls (`make bench-readers`), and all that was fixed after `bc6de555`.
Each bug's file has what its fix costs in availability or format.

## After the order of writes, and the work for the full size

`91fc6f47` and `4ff8843d` ran in the same way, with `field` cut to 20 s. Neither was guided. These are p99s in ms, and every run kept every promise.

| | `91fc6f47` | `4ff8843d` |
| --- | --- | --- |
| field, handoff | 23.5, 23.6, 24.4 | 24.3, 24.5, 24.2 |
| field, command | 169, 164, 165 | 170, 168, 165 |
| field, servers' cores | 7.0, 6.3, 6.3 | 6.9, 6.5, 6.4 |
| stampede, the crowd's handoff | 160, 155, 123 | 155, 152, 151 |
| stampede, command | 165, 173, 169 | 177, 175, 168 |

The ranges overlap. So on a machine with cores to spare nothing is gained, and the handoff may be 0.5 ms slower. The new code also ran these, once each. The old code did not, so it is not known whether their misses are new.

| | handoff: p50; p99 | command: p99 | longest stall | changes of leader | bounds that were missed |
| --- | --- | --- | --- | --- | --- |
| `starved` | 10,255; 16,482 | 15,936 | **15,163** | 127 | a handoff, two stalls, and bystanders' lag |
| `overrun` | 42; 8,605 | 398 | | 45 | changes of leader, and bystanders' lag |
| `brownout` | 20; 10,857 | 9,913 | 187 | 70 | changes of leader |
| `relief` | 19; 96 | 185 | 196 | 6 | none |
| `field-siege` | 18; 182 | 234 | 334 | 11 | none |

`starved` stalled for 10.2 s at `c56731af` on another machine, so its 15 s needs a run beside the old code.
