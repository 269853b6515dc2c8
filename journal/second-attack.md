# A second attack with one agency's keys

**The problem.** The rate limits, outlines and quotas had been tested only by those who wrote them. So someone who wrote none of them read the code
for work that nobody pays for, and attacked real servers.

**How.** A world from `baton init --population 60000` with 4 or 64 regions, and 3f+1 servers that each host them all. The honest ones were `baton serve`, in the
optimised dev profile. Each hostile server ran a real node, and also sent prepared frames every 10 ms, as did four connections with its agency's client key.
An honest client followed every region. Figures are from `/proc` for the busiest honest server, over 10 s, on 8-core virtual machines with all traffic on loopback.
Most are single runs, and the same attack took up to twice the CPU on one machine as on another. [`limits.md`](../docs/limits.md) has the table for the present code.

**What worked, and is fixed.** The tests are in `server/tests/hostile/bulk.rs`, and each fails when its fix is taken out.

| attack | before | after |
| --- | --- | --- |
| A server asks for chunks at offset 1. Each was read from the disk, refused, and charged 1 µs. | 100% of a core on every mate; 58% of the ticks came, up to 4.6 s late | 12%; 3 ms |
| The same from two agencies, at f = 2 | 100%; 21% of the ticks, 7.9 s late | 16%; 4 ms |
| One such frame every 3 s, to a leader | it was replaced | it stays |
| Chunks past the end of the file | 58% | 13% |
| Clients ask for chunks at offset 1 | 81% | 10% |
| Clients ask for true chunks, whose reading was free | 22 to 41%, 232 MB/s | 15 to 24%, 115 MB/s |
| 500 KB of commands for each of a leader's 16 regions, all for one tick and to it alone | 12 honest leaders replaced | none in three runs; at f = 2, one in two runs |
| Clients ask for the status of 64 replicas (9 or 10% without) | 48% | 18% |

One more was found by reading, and shown only in a test. A message that brought a new batch or block was free, whatever else was in it.

The long commands could have been limited as they arrive. But an agency can let them wait in the mempools until its budgets open together, so the limit is on
what a proposer names. A mate that has passed commands on will blame the leader, so they are charged to that mate if the agency has nothing left.

**What failed.** Each of these alone replaced no leader, and took the server to a quarter of a core at most: floods of `Fetch`, `FetchPast`, `Head`
and `Nudge`; messages of 128,000 fields in three lanes; floods of `Follow` from the first tick, `Locate` and `Time`; full mempools and postdated commands; commands to all but
the leader; and many small lists to the leader alone. None of them added a line to the logs. Reading found no way to have an honest server penalised, no
false blame for censorship, and no hole in [`liveness.md`](rate-limits.md). The hostile server was always a mate, never only a neighbour, and told no lies as a leader.

**What was left open.** All the floods at once, aimed at one server, got an honest leader replaced once or twice in 10 s. [`floods.md`](floods.md) has the cause and the fix.

*A time slice alone did not help.* An agency's frames waited for the next step once they had been charged 2 ms, even in the middle of a frame.
Over eight runs each, at f = 1 and 2, honest leaders were replaced 13 times without it and 12 times with it.

*A trap.* A flood that is too fast defeats itself, since the questions alone keep the bucket too low for any answer. The clients' attacks did harm only at about the rate that the bucket allows.
