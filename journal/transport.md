# Links: one thread, no runtime

**The problem.** A server sends and receives about 60 small frames a tick, and a packet costs about
the same whether it holds 200 bytes or 8 KB. The state machine is single-threaded, so the links must
batch per peer and must not add a hand-over between threads to each of a commit's three steps.

**What was built.** `mio` and `rustls` on the state machine's own thread. `send` copies into a queue;
`flush` encrypts each queue once and makes one system call for it. A read that comes back short is not
repeated just to see `EAGAIN`. tokio was not tried: a task for each link means a channel and a wake-up
for each frame, and the state machine has nothing to await.

Measured with `cargo run --release -p baton-transport --example link_costs`, on loopback, on a machine
that was busy (load average 35 on 32 cores). Each figure is both ends' work, over three runs.

| one flush | time |
| --- | --- |
| 1 frame of 300 bytes | 10.7 µs |
| 60 frames of 300 bytes | 28 to 31 µs |
| 1 frame of 400 KB | 306 to 352 µs |

So a frame that shares a flush costs 0.3 µs, and the flush is what to save. rustls's unbuffered API
would save a copy each way. It was not tried: a stampede's 20 large frames a second take under 1% of a
core for each link as it is.

**Deadlines.** `epoll` rounds its timeout up to a millisecond, and each tick starts on a deadline.

| waking by | overrun at p50 |
| --- | --- |
| `epoll`'s timeout | 719 µs (one run) |
| a `timerfd`, set only when the deadline changes | 101 to 121 µs |

The p99 of both was the scheduler's (1 to 9 ms). The plain timeout stays in `alarm.rs` for systems
other than Linux, where `kqueue` does not round. That path has been run on Linux only.

**Timeouts count sweeps, not time.** A link is closed after nine silent sweeps, 250 ms apart. Were it
two seconds of the clock, a process that had been paused would wake up and close every link, just when
it needs them all to catch up. However long a pause is, it is one sweep.

**A trap.** In TLS 1.3 the client's handshake ends before the server has judged its key. So a dialled
link is not `Up` until the server's first heartbeat; otherwise a stranger would see `Up`, then `Down`.

What a hostile member or a stranger can cost is in [`transport-rate-limits.md`](transport-rate-limits.md).
