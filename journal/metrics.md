# Metrics of a server's work

**The problem.** A server's metrics said whether it was well. Handoff time, crossings, bytes and syncs could be had only from a scenario's report, and a quota showed only once it was met.
The options below were weighed by reasoning, and only the chosen ones were built.

## Handoff time

A scenario times a handoff from when the entity first reaches the border until a client holds both certificates. No one server sees all of that.

| where | for | against |
| --- | --- | --- |
| a gateway | the scenario's own meaning | it would have to fetch every block of every region |
| the source, at settlement | it knows how long the entity was held | it would add the verdict's way back, at least a tick on a time of about one |
| **the destination, at its commit** | it has the release, the verdict and the time in hand | a release does not say how long it was held |

So the histogram leaves out time held at a border, and the way to a client. In a stampede it can look far better than a scenario's figure. The dashboard puts the held entities beside it, and the manual says so.
A block that a server gets by catching up is counted and not timed, or a restart would show as handoffs of minutes. Pauses are left out by the function that the lab uses, `Schedule::wait_us`.

A commit walks its batches' releases and verdicts, and decodes no events. It gives one effect for each kind of outcome in a batch. The node hands that to a function of its caller's, so the core knows nothing of Prometheus.

## The rest

- **Bytes** are counted at the socket. Counting frames would have needed no change in the transport, but misses TLS, which is much of a short frame of votes, and counts frames for links that are down.
- **Syncs** are timed by a wrapper of `Disk`. It does not see those of the counter, nor those of a rename or a removal. A test holds the bytes written and sent against the kernel's count.
- **Quotas** are read once a second, and only the fullest region is given. For twenty regions and twelve agencies that is 60 series and not 1,200. For a rate it is the bucket's level, which is what throttles.
  Bytes spent would say more, but would need a counter that every undo of a block takes back.

## The cost

One server of the package's build, with 16 regions and 8,000 crossings a second, was profiled once for 20 s. The meters' own functions had 0.8% of its samples.
The walk over the releases is inlined into the commit, so it is not in that figure. Over five seconds the metrics and `strace` both counted 205 syncs.

## The dashboard

A test has a real Prometheus answer each of its expressions from a running world. It has never been loaded into Grafana, and follows that program's documented JSON model.
