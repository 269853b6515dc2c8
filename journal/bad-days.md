# Bad days in the lab

**Problem.** A scenario could kill a server or make it lie, but could not make it poor. Overload was studied with a script that needed root, so no scenario held a bound on it.
`heal_ms` also said about 110 ms where groups had no spare member for 10 to 20 s.

## Starving a server with signals

`starve` must hold a server to a part of a core, with no pause over 10 ms and no privileges.

| option | what came of it |
| --- | --- |
| a cgroup's `cpu.max` | Not tried: it needs privileges. |
| a fixed duty cycle | Not built. A server that is idle in its slot loses it, and each message waits for the next, however little the server uses. |
| a token bucket that always continues the server after 9 ms | Four servers at 0.02 cores each took 0.08 cores in one run, and **0.16** in another. |
| the same, with longer pauses once the debt passes 10 ms of CPU | Chosen. A warning counts those pauses. |

The bucket is charged from the process's CPU clock. That lags by up to a jiffy while a thread runs, and 0.03 cores are only 0.3 ms in 10. So a running server is stopped before it is read, and a sleeping one is left alone.

The wrong guess was that the shortest run between two pauses costs next to nothing. A small C program measured one SIGCONT, a sleep of 20 µs and one SIGSTOP, at a load average of about 200:

| the target | the signaller | CPU for each cycle, µs |
| --- | --- | --- |
| one busy thread | real-time priority | 32 |
| six threads, one busy | real-time priority | 55 |
| 29 idle threads | real-time priority | 292 |
| six threads, one busy | ordinary priority | 2,385 |

So each thread costs about 10 µs a cycle, and without priority a busy machine cannot keep both the limit and the 10 ms.
At 0.02 cores, a server's four other threads spent 7 to 8 ms of its 20 each second, mostly on being stopped. **A server with a pool of threads will pay more for this fault than for a cgroup.**
The lab's own thread takes about 0.02 cores for each starved server.

## The other three

- `slow_disk`: the preloaded library reads its delay from a file in memory at each sync, so the server is still `baton serve` itself.
- `lose` and `distance` are properties of the route between two sites. Loss at both ends is drawn once, after the uplink's queue. So a packet that the far end loses takes no room in its downlink.

## Figures that needed a choice

- **`whole_ms` rests on the servers' own word.** A certificate has the first 2f+1 votes, so a sound but distant seat may never be in one. Only the absent are asked again, since asking 40 servers ten times a second would show in `cost`.
- **Leader changes are counted along each chain's own heights.** Removing copies from the regions' changes would count one twice when a region sits a block out.
- **`[[amend]]` gave each client its own copy of the world,** since a session adds to its copy. Each passes what it learns to the run's, from which the audit is told before the next entry.

## First runs

These are small copies of the scenarios: 40 regions, 8 servers and 390,000 entities, with the stampedes and the faults unchanged. They had the development profile, disks in memory, and one chain for each region.
**Builds held the machine at a load average of 75 to 130 on 32 cores, so the times say more about it than about Baton.** They show that the faults act and that the audit holds.
Each cell has a run before the fix of [R400](bugs/R400-busy-servers-lose-their-links.md), at a load of about 80, and one after it, at about 130. The two cannot be compared.

| scenario | fault | p99 handoff, s | longest stall, s | heal, s | whole, s |
| --- | --- | --- | --- | --- | --- |
| starved | 0.15 cores | 5.4, 5.4 | 10.3, 9.2 | 21, 83 | 1.5, 2.4 |
| | 0.04 cores | 13.9, 17.7 | 10.3, 9.2 | 6.2, 71 | 0.8, 1.0 |
| | 0.15 cores in a stampede | 48, 67 | 5.8, 8.6 | 46, never | 0.8, 9.8 |
| bad-days | an agency at 150 ms | 4.8, 9.1 | 1.8, 3.5 | 17, 20 | 0.9, 2.6 |
| | syncs of 100 ms | 2.9, 3.6 | 1.8, 1.7 | 1.9, 5.4 | 0.5, 0.6 |
| | one server on 0.03 cores | 2.7, 12.0 | 1.3, 3.3 | 3.1, 50 | 5.1, 8.0 |
| | 1% lost | 1.3, 8.6 | 0.6, 2.4 | 0.7, 36 | 0.5, 2.0 |

Over each whole run, the p99 transfer was within 7 ms of the p99 handoff. A fault that healed late has the next one's stall in its window.
No run had a violation. Every bound on a handoff was missed, and the second starved run exited 3, with 389,696 handoffs open.
Servers took 0.8 to 1.2 cores and clients 0.3. There were 12 to 30 leader changes and 12 to 37 failed rounds.

The same copy of `one-border.toml` carried 32,000 a second at its peak, at a load of 110, and exited 3. It has not been run on a quiet machine.
