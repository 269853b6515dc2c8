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
