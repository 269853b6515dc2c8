# Real partitions and real power cuts

**The question.** On one machine a split leaves TCP healthy, and a power loss is our own imitation of one. Do the
promises hold when both are real?

**The set-up.** Twelve 2-core virtual machines, one server on each, and the clients on a thirteenth. `outage.toml` is
`small.toml`'s load: 234,000 entities, 1,400 handoffs and 2,300 commands a second. The machines' network is a tunnel that
runs on their own cores, with a round trip of about 1 ms, and their processors vary.

```sh
baton share scenarios/outage.toml --machines machines.txt --start $start --machine N --dir data --no-faults
baton run scenarios/outage.toml --machines machines.txt --start $start --report report.json
```

The faults were done from outside, at about the scenario's times. A partition dropped packets silently between seven
machines and five, while the clients reached all. The power cut killed all twelve at once and threw away what they had
not synced. Ten seconds later the same `baton share` was run again.

| | `4b8efd9` | `342f7a1` | `ba050af` |
| --- | --- | --- | --- |
| partition: lasted, and healed after | 30.5 s, **0.8 s** | 30.0 s, **1.4 s** | 30.5 s, **0.9 s** |
| one-way partition | 29.4 s, **1.0 s** | 30.2 s, **1.5 s** | 30.3 s, **1.0 s** |
| longest stall in a group that kept its quorum | 161 ms | 116 ms | 101 ms |
| power cut: healed after the restart | **1.0 s** | **0.9 s** | **1.0 s** |
| commands acknowledged, and of those lost | 241,388, **0** | 241,388, **0** | 241,388, **0** |
| commands unanswered, handoffs left open | 0, 0 | 0, 0 | 0, 0 |
| ticks at which every entity's owner was established | 2,206 | 2,205 | 2,205 |

These are the only three runs, and all exited 0. The third had 8-core machines.

**Healing counts from when the network really came back,** which a probe between two machines showed, or from the first
restart. The report counts from the scenario's time. In the first run the faults ended 0.3, 1.1 and 2.6 s later than
that, so its `heal_ms` were 1,156, 2,156 and 3,563. In the second they were 1,456, 1,754 and 944. The third had no probe, and counts from when each
undoing began, 0.6, 1.3 and 1.7 s late: its `heal_ms` were 1,520, 2,271 and 2,709.

**TCP's back-off did not matter,** because a link that is silent for about two seconds is closed and dialled again. In the
40-machine splits of `scale.md`, most links were up within 0.4 s and the last few after 1.1 s, which fits one lost SYN.
A kernel that doubles its wait between SYNs may add a second or two; that was not tried.

**What this does not show.** The power cut drops unsynced writes, but tears no 4 KiB block and leaves the kernel running.
Torn writes are the simulator's job.
