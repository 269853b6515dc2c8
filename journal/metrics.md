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

## How many series

**The problem.** At 4,096 regions and 800 servers one server had 949 series, which is 760,000 in all, and a gateway would have had 16,400. The meters above would have added about 300 to each server.

| option | for | against |
| --- | --- | --- |
| list the ten worst regions | an alert can name the region | the labels change at every scrape, so Prometheus holds as many series as before, and `rate` breaks |
| list regions only while there are few | a small world's page stays as it was | a query that was tried on a small world fails on a large one |
| new names for the sums | no name has two meanings | every alert and every user's panel needs two forms |
| **the same names, without the fine labels** | `sum`, `max` and `min` give the same answer on both pages | a query by region needs `/metrics/all` |

One function folds the whole page, for servers and gateways, so a new metric cannot be forgotten. It still builds every series first, on the metrics' own thread.
Agencies are in the labels of quotas, full links and proofs, so each gauge keeps only its ten largest values. The histograms lost seven buckets.
`the_summary_has_as_few_series_in_a_large_world_as_in_a_small_one` has 32 agencies meet every quota.

A server's lag was by its own clock, so a fast clock looked like late ticks, and a slow one showed nowhere. Lag now goes by the groups' time, and the clock's error is a metric of its own.

## One alert for one fault

A halted group fired `BatonStalled` and `BatonTicksLate` on each of its servers, `BatonBorderHeld` for each border, and two more alerts on each gateway.
Alertmanager can group and inhibit, but not every agency runs one, and `promtool` cannot test it. So the rules do both: each counts the servers that it concerns, and is silent while an alert for a likely cause fires.

Only an alert that *fires* silences another. One that is pending could come and go for ever, and hide the other all that time. So the waits grow from cause to effect: 10 s, 30 s, 45 s, 1 min and 2 min.
The price is that a second fault of a later kind shows only when the first is over, and that a second dead server changes an alert's text without making a new one.
Our own dead or stuck servers are never silenced, so a group that has halted because one of them died gives two alerts.

`BatonLeadersChurn` counts a server's shards together, since siblings share their leader and a sum over regions would count each change many times.

**Changed tests.** The cases in `alerts.test.yml` keep their faults and expect the new labels. Ten new ones list every alert that fires in ten minutes.
Five tests that read a region's own series (`stall_checks.rs`, `operating.rs`, `test_http.py`, `test_operating.py`, `test_python.py`) make the same assertions on `/metrics/all`.
A second reader found those five as strict. The alerts' cases that were read are stricter, since they now list all that fires.

Seed 3000085008001 was less strict than it said. The judge stopped at the first violation, so an expiry hid any later one, and the checks of keys, the clock and the ledger.
It now names an expiry only if all else holds, and the test demands that it is of the agency with the tiny budget.

## Each region's tick

At first the summary folded `region_tick` too. That broke every script that waits for a region to tick, even in a world of four regions, and gained nothing there.
It now lists the 21 regions that are furthest behind, which is all that a server of the whole exercise has. Its least value is still right. The most series that a server can have rose from 180 to 200.
