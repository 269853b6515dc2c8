# Late clients

## The problem

The first run of the full size in this format had a p99 handoff of 7.7 s and a p99 command of 50 s, and 110,004 commands had no answer. The servers' logs showed most of those groups running.
So the clients were late. There were five causes.

| cause | how it was found | what changed |
| --- | --- | --- |
| A crowd of clients [never got its links](bugs/L1940-a-crowd-of-clients-never-got-its-links.md). | The kernels of four machines counted 21 resets a second, and their first servers had used four times the CPU of others before tick 0. | Handshakes that are begun end first, and clients do not all turn to the same servers. |
| The pacer took a slow host for a full link. | A late reader caught up at twice real time, which is the 1 MB/s at which downloads begin. | It was mended by itself, in `transport/src/pace.rs`. |
| A reader [stayed with a replica that was behind](bugs/L1941-a-reader-stayed-with-a-replica-that-was-behind.md). | By reading, and then in made-up time. | Such a replica gets no long turn. |
| A client that was short of CPU [collapsed](bugs/L1942-a-late-client-sent-lists-that-had-expired.md). | By `schedstat`, the commanders of five machines were still saturated 20 s after the last offer. | Its lists are dated by the replicas' word, and its backlog is not looked at. |
| Each command for an id that was never issued asked all 800 servers. | One command in a thousand is such, so each of 40 commanders kept 800 links and searched the world every 0.8 s. | Its birth region says `Unissued`, and is then sent the command. |

**A wrong guess.** I first took the unanswered commands for a backlog of searches of the whole world, since those drain at about the rate that was seen. A count of the waiting commands by state showed that almost none waited for a search.

## A commander that is short of CPU

`starved` with no faults has two commanders, each with 10,000 commands a second for 208 regions, as at full size. Each takes about 0.39 cores here. Both were pinned to one core beside some busy loops.
The servers were on time, with a p99 handoff of 0.1 to 0.4 s and a transfer 50 ms longer. These are single runs on a shared machine, so only large differences count.

| cores for each | | commands, p50 and p99 in s | unanswered |
| --- | --- | --- | --- |
| 0.23 | before | 1.2, 6.4 | 0 |
| | after | 0.6, 3.2 | 0 |
| 0.14 | before | 4.1, 17.0 | 0 |
| | after | 6.9, 20.6 | 0 |
| 0.13, for 20 s and not 12 | before | 40.4, 52.5 | 322,103 of 400,000 |
| 0.11, the same | after | 17.9, 48.3 | 78,783 |

Both had the traffic drawn elsewhere. "After" has the cheap backlog, the dates and the batches of certificates, which were not timed apart. While a client reads less than five seconds late, no list expires, and they gain little.
**Reading takes about half of such a commander,** whatever it sends. With less CPU than that it falls ever further behind.

- **Reviews.** Each queue that waited for an answer was looked at every ten sends. Now its lists have it looked at, when they are spent or their region stalls. A review with nothing to end finds its queue once, and not five times.
- **Stalls.** A client that has frames unread does not search past stalls, since every region looks stalled to it.
- **Certificates.** Those of up to 16 waiting frames are checked as one batch. That only fills the verifier's cache.
- **Steps.** A step asked each of the world's servers whether it was due a question, which was 2 to 3% of the drivers.

## The lab's traffic

Each commander drew the whole world's traffic and kept a fortieth, which was a quarter of its thread. Now one thread of each driver draws it, up to a million offers ahead, so a short run is drawn before it starts. The offers are the same.
This is the lab's own cost. It lowers `client_cores`, and is no gain for users.

## A gateway that feeds

One gateway on two cores took 83,000 reports and 33,000 commands a second for 1,024 regions with a million entities. It read only summaries, at 4.8 MB/s, and applied every write.
It took 1.04 cores, and its client's thread 0.75. But the p99 was 1.2 s, on a busy machine where a command through an idle gateway had 0.34 s. That was before the changes above.

Of that thread, 45% reads and verifies, and the rest keeps the books of commands and keys, mostly in cache misses. Callers hold its lock for about another 0.15 of the time.
So the next step is a thread that unpacks and verifies summaries for it. That was not built.

## Not built

- **Decoding events once.** They are decoded four times, but the three that could go are under 3% of the drivers. To decode before hashing would let one liar cause an allocation of twenty times a frame.
- **Handshakes with the newest first.** That also ends the collapse, but a client that keeps dialling would then keep out the rest of its agency for good.
- **A judge of each reader's lag in the simulator.** It judges only what all clients have between them, and only once all has healed. It has no fault that makes one replica slow.

No test changed.

## A second reading

No wrong answer was found.

- **`Unissued` only chooses where a command goes first.** The answer is the birth region's, in a certified block. If replicas lag or lie, that answer is `NotHere`, and the next search asks the world.
  A find and a report never hear it. A reserved id has been issued, and a branch keeps each region's next serial.
- **A liar and one replica that lags can keep a command at a birth region that the client cannot reach.** They could already, by saying that the entity is still live there.
- **A batch of certificates only fills the cache,** with stamps that all passed, under weights that are a hash of them all. Each block is then checked as before.
- **Runs.** The server's 13 tests of requests and 60 new seeds of five kinds passed. Twelve servers took 4,460 commands a second, a twentieth of them bad, through a halt of 12 s and a power cut of 10 s, on four busy cores. All 178,480 were answered, and the audit held.
- **Not tried:** a restart of a server with 250 clients, and an outage long enough to set the clock back while a client is late.
