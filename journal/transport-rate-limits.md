# What one agency may cost the transport

**The problem.** The node limits what it decodes and handles, but bytes cost time and memory before it sees them. A
server's link was read without limit, clients were limited for each connection, and handshakes only for each poll. The
table shows that one agency could take a whole core in several ways, and a gigabyte in two.

**What was built.** `transport/src/bounds.rs` has all the numbers.

- Each agency has a token bucket for its servers (6% of a core), one for its clients (3%), and one for the handshakes of
  each (0.5%). Accepting connections (3%) and handshakes by nobody known (0.5%) have one each for all comers. A socket whose
  payer is in debt is not read and does not wake us, so TCP makes the sender wait and nothing is lost. Clients read at full speed.
- Work is counted at fixed prices, for turns, bytes, TLS records, frames and handshakes. Timing it would make an honest
  sender pay whenever we were descheduled. The connections of one payer share its bucket by fair queueing.
- A dialler *knocks*: ahead of TLS it sends a tag that only it and that server can make. Checking it costs a hash, and tells
  us whose bucket pays for the handshake. Servers that share no region or border with us are refused at that point.
- While the accept queue is backed up, a socket filter has the kernel finish only connections that begin with the knock of a member who has not helped to fill it.
  When the table below was measured, the filter went by addresses: [A23](bugs/A23-a-flood-that-cannot-be-filtered.md) says why it no longer does.
- A link that sends more than a dozen key updates, or as many bytes of other TLS messages, is closed.
- An agency's servers may hold 24 MiB of unfinished frames, and a queue of 24 MiB; when that is full, each may still queue its
  equal part of as much again. Its clients may hold 32 MiB, in 256 connections. Unfinished frames are checked four times a
  second, and a queue may run over by one frame.

**Measured** with `cargo run -p baton-transport --example floods` in the optimised dev profile, one run each, before → after.
The victim is a process with only an endpoint in it, and its CPU includes answering the probes (the first row). The machine
had a load average of 60 to 150 on 32 cores, so a "before" below 100% is often all that the victim could get. The ping is from an honest
server of the hostile agency, and the connection is by another agency's server.

| attack | % of a core | peak RSS, MB | MB/s read | ping, p50 ms | connect, worst ms |
| --- | --- | --- | --- | --- | --- |
| none | 0.5 → 0.6 | 11 → 11 | 0.0 → 0.0 | 0.2 → 0.3 | 4 → 4 |
| one server, 512 KiB frames | 38.6 → 7.3 | 13 → 13 | 802.6 → 50.5 | 0.5 → 2.6 | 12 → 19 |
| 66 servers, 15 MiB frames | 45.1 → 8.0 | 1006 → 76 | 376.8 → 31.3 | 124.9 → 4.2 | 527 → 30 |
| 4 servers, empty frames | 15.2 → 3.0 | 117 → 15 | 8.3 → 1.4 | 0.2 → 28.8 | 29 → 24 |
| 4 servers, single bytes | 22.3 → 3.8 | 10 → 11 | 0.0 → 0.0 | 0.3 → 2.3 | 8 → 11 |
| 4 servers, small records | 51.6 → 3.4 | 11 → 11 | 0.0 → 0.0 | 60.1 → 9.1 | 194 → 7 |
| 4 servers, key updates | 53.7 → 2.0 | 10 → 11 | 0.0 → 0.0 | 196.6 → 0.2 | 635 → 26 |
| 66 servers, unfinished frames | 2.3 → 2.4 | 1162 → 95 | 0.0 → 0.0 | 0.2 → 0.2 | 9 → 18 |
| 4 servers that never read | 3.3 → 1.5 | 375 → 52 | 0.0 → 0.0 | 0.2 → 0.2 | 21 → 12 |
| 4 servers reconnect | 38.7 → 2.1 | 10 → 11 | 0.0 → 0.0 | 2.5 → 0.3 | 15 → 25 |
| one client, 64 KiB frames | 3.2 → 4.0 | 11 → 11 | 32.9 → 23.3 | 0.2 → 0.2 | 10 → 4 |
| 64 clients, 1 MiB frames | 56.5 → 7.4 | 103 → 92 | 527.7 → 17.0 | 3.2 → 0.3 | 57 → 47 |
| 16 clients, single bytes | 50.9 → 4.1 | 10 → 11 | 0.0 → 0.0 | 0.4 → 0.2 | 15 → 11 |
| 16 clients that never read | 12.4 → 5.6 | 348 → 105 | 0.0 → 0.0 | 0.3 → 0.2 | 157 → 8 |
| 16 clients reconnect | 99.0 → 1.5 | 11 → 11 | 0.0 → 0.0 | 3.9 → 0.2 | 14 → 2 |
| hellos, 500 a second | 35.4 → 4.5 | 11 → 13 | 0.0 → 0.0 | 0.3 → 0.2 | 2 → 17 |
| hellos, without pause | 99.8 → 4.6 | 13 → 13 | 0.0 → 0.0 | 13.1 → 0.5 | 6961 → 421 |
| hellos, without pause, from the honest address | 99.8 → 4.6 | 13 → 13 | 0.0 → 0.0 | 13.6 → 0.5 | 3706 → 6336 |
| all at once | 36.7 → 16.8 | 66 → 66 | 33.2 → 37.6 | 55.8 → 3.2 | 12049 → 330 |

The shares add up to 13.5%, and all attacks at once took 16.8%, so on a machine this busy the prices are about a fifth too low. The CPU for
peers that never read is mostly that of sending what they asked for, which the node charges for.

**Honest load.** In one run of `stampede.toml`, with a counter added for the purpose, no bucket was ever in debt. The busiest second
of any agency's servers cost 10 ms of their 60, and that of its clients under 2 ms of their 30. The machine was overloaded, and the run reached
only 40,000 handoffs a second and missed its bounds, so a run at full speed will cost more.

**Wrong guesses.**

- *A socket that is not read costs nothing.* Each packet still wakes the thread, so the socket is muted in `epoll`. Muting was first priced at 15 µs,
  with a retry every millisecond. Single bytes from four servers then took 10.9% of a core, and all attacks 22.5%. It is now 60 µs, and 2 to 20 ms.
- *The knock is enough against a flood of handshakes.* It is, up to the 750 connections a second that we accept. A faster flood fills the kernel's queue,
  and an honest server took 9 and 17 s to get in. With the filter it takes under half a second.
- *Any address that floods can be blocked.* An honest server at the same address then stayed out for over 20 s. So the filter
  now goes by knocks.

**What it does not stop.**

- More than 750 connections a second, to a kernel that refuses the filter, delay new links for seconds
  or longer. Links that are up are not affected. That needs a firewall, as does a flood of packets, whose cost in the kernel is not counted here.
- The kernel's buffers are not in the RSS, and were not measured. A client's connection is limited to 512 KiB each way, besides what is
  in flight, so 256 of them could hold 256 MiB. A server's link has the system's limits.

**For lanes and pacing.** All of this is on the reading side, except the queues' bounds. A second connection to a server for its votes would be
one more in its agency's line, where fair queueing already puts a quiet connection first.
