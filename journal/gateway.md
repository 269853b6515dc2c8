# The gateway

All figures are from the optimised debug build, on 32 cores shared with other builds, at a load average
of 90 to 120. They are good for ratios within one run, and for little else.

## One picture of many regions, when one of them stops

A snapshot is exact, and fails if a region that it hangs on cannot be reached. A wall map or a watch
that froze whenever any one region did would be useless in just the minutes when it matters.

- *Every region at its own pace.* An entity is then in two mirrors when the destination is ahead, and
  in none when the source has settled first. There is also no one tick to resume from.
- *Strict lockstep.* Exact, but one stopped region stops them all.
- *Chosen: lockstep with half a second's patience.* While all keep up, the picture is H6 at one tick,
  and that tick is the whole resume cursor, good on any agency's gateway. A region that is late is
  named as stale and left behind. Two rules keep each entity shown once meanwhile: the copy with more
  hops wins, and a source goes on showing a settled release until the destination's mirror has it,
  or the entity is seen to have [moved on](bugs/G130-a-retired-entity-comes-back.md).
  The price is that a watch resumed from a time when a region was stale begins with a new snapshot.

The first two were not built. `live/tests.rs` plays real regions with slow borders and refusals through
a picture whose regions stall at random. It fails when any of these is taken out: the settled releases,
the record of refusals, the choice by hops, or the scan along an area's edge.

## A slow reader

Each watch has its own mirrors and pulls blocks only as fast as it is read, so the servers' history is
its buffer and nothing queues in the gateway. Sharing the live mirrors would cost less for many watchers
of one place, but would need a queue for each and could not start in the past. An agency has tens of
watchers, so they get a budget of 512 regions between them instead. [One mirror](mirror.md) has since replaced that.

## Density without following the world

On 2.03 million walkers in 208 regions, mirroring everything had not caught up after 23 s and held
647 MB, and each density grid then took 1.2 s. The servers' own counts cost nothing, but are not
certified and give one cell a region. So a region that nobody is viewing is counted from its newest
certified checkpoint, kept as six bytes an entity: the whole world was there in 3.1 s, a grid took 52 ms,
and polling it each second cost 0.03 cores and 117 MB. The price is a count up to a minute old, with no single
aircraft to follow. Each region's tick is in the answer.

## The view

The first view (until 363c0fe) gathered everything in the box, with a table of the entities of stale
regions. That is slowest just when the gateway is behind: 625,000 entities in 64 regions took 2.1 s a
request with 52 regions stale, holding the lock that the mirrors needed in order to catch up. It now
keeps only the best ranks as it scans, and looks for copies among those: 0.8 s, with none stale. On nine
regions that change alone was no gain (60 against 72 ms of CPU for 50,000 of 88,000), and I guessed that
sorting was visiting entities all over memory. With the ranks kept beside them it was 26 ms, in a later
run, of which 15 ms is the scan. The scan is linear, so a map should turn to density at a few hundred
thousand entities in view.

## Smaller choices

- The JSON is the protobuf messages under serde, so there is one schema. Protobuf's own JSON mapping
  would have made ids strings, and kinds `"KIND_VEHICLE"`.
- Columns are raw little-endian bytes. For 98,000 entities, ten NumPy arrays took 8 ms from columns and
  340 ms from rows. Fetching took 1.3 and 1.6 s: a snapshot replays from a checkpoint, whatever is live.
- `prometheus-client` writes only OpenMetrics, whose counters `promtool check metrics` 2.42 rejects as
  having no help. The `prometheus` crate writes the older text format, which it accepts.

## The finer rules at format 10

Every request needs a token, on loopback too. Neither the peer's address nor `Host` grants anything,
because a proxy supplies both. There are three tokens, and each also allows what those above it in this table do.

- **Passes** are what the map's printed link uses, since that has no TLS. A pass allows what its token does, but only until that gateway stops.
  A refusal for want of a token names the gateway's *run*, `ADDRESS/NONCE`: as `run` beside `error`, or in gRPC's metadata `baton-run`.
  The pass is the HMAC-SHA256 of that name with the token as its key, in hex. The link's own token is the same HMAC of `token of RUN`.
  A request with a pass and the header `baton-challenge: TEXT` is answered with `baton-proof`, the HMAC of `proof of RUN for TEXT`.
  Other tools should use TLS. One that cannot must make a pass only for the `ADDRESS` that it means, send it over a new connection, and believe no answer without its proof.
- **`localhost`** leads to `::1` as well as to `127.0.0.1`. So a gateway with its own certificate listens on both, and does not start if another program has the other.
- **Which world.** A branch's gateway has its parent's tokens. A request with the header `baton-world: ID` is refused as `impossible` by a gateway of any other world.
  The map and Python send it. Only a Python watch does not: it follows to the other world, and begins again with `reset`.
- **Strangers.** A connection has at least two seconds to show a token. After that it may be closed, if those without one have 4,096 connections
  or a quarter of the gateway's files. The ports of the map's link and of `--cot` each have a thirty-second more. Meanwhile newcomers wait, unless they come from another machine that has half of those connections already.
  Once newcomers have had to wait for two seconds it is a flood, and the machines with the most such connections get only 0.1 s. Let the gateway open 16,384 files, or the wait in a flood grows to seconds.
- **Other machines.** An address that is not loopback needs `--tls-cert` and `--tls-key`. Or leave the gateway on loopback behind a proxy that does TLS,
  passes `Authorization` on and checks the gateway's certificate. For nginx that is `proxy_pass https://127.0.0.1:8400`, `proxy_ssl_verify on`,
  `proxy_ssl_name localhost` and `proxy_ssl_trusted_certificate`.
- **Other sites.** It refuses requests that a browser makes for another site, even with a token, and
  a `POST` that is not `application/json`.
- **Cursor-on-Target over TCP** has no place for a token. `--cot` needs either `--cot-client-ca`, or
  `--cot-no-auth` to say that whoever can connect may read it, which is allowed only on loopback, and for 64 clients at once.

`region=0,1`, `kind=vehicle,fire`, `agency=police,fire`, and [`name`, `search`, `type`, `tag` and `min_priority`](../docs/labels.md#choosing-by-label). A box may reach beyond the world, and cross the date line.
One that goes round the globe and covers the world in two pieces is refused.

and an agency takes its signature back by restarting its gateway without the option, which works in a pause too. A gateway countersigns only:

- what the director itself has signed, and has left with this agency's own servers in the last two seconds;
- the next motion by number, within `speed_max`, for a time that has not passed;
- one change at a time, one a second, and a catch-up only for now.

It logs each that it signs or refuses.

If colluders have given two entities one id, `retire` also takes the `region`, `tick` and `hops` of the live one that you mean, as a snapshot has them.
It is `impossible` if that one has moved on since, and it is sent only when your earlier commands to that id have ended, or are `unknown`.

While the clock stands still, a command is refused at once, as `not_started`, `paused` or `interrupted`, or as `unavailable` if too few servers [confirm that](client-time.md#when-a-command-is-refused). One that a pause overtakes ends as `unknown`, and takes effect after the resume.

The gateway takes commands as fast as the world answers them, and makes the caller wait. So give a large batch no timeout of your own. A batch with no command for a stalled region goes past those that have.
A command that waits its turn, behind others or for its agency's budget, never ends as `unknown`. That happens only when its region has
stalled or cannot be reached, or its entity has been frozen at a border, for the whole of `--timeout`. A crowded gateway says so sooner of a region that has been stalled for that long already.

Such an answer or error has a `ticket`, which over gRPC's `Send` is in the metadata `baton-ticket`. Give it to `GET /v1/commands/TICKET` or `LookUp` to learn the outcome later.
That is still `unknown`, with the ticket, while the command is open. The gateway goes on trying the newest 262,144 such commands, and remembers as many outcomes until it stops. After that it says `unknown`, with no ticket.

Regions forget a retirement after 12,000 ticks, and a branch at once. A command for such an entity is `not_found`, and has no certificate. That answer takes
about a second, in which the gateway searches for the entity. The command never takes effect.

A batch has at most 10,000 commands, in 32 MiB of JSON or 4 MiB of gRPC. No batch after one that ends a `SendMany` call takes effect, unless the call ends as `unknown`.

- To go on after a break, give the last `cursor` as `resume`. It stands for a tick of one world, so a gateway of any other, such as a branch or its parent, begins with `reset`. A plain tick is resumed only if `world` is given too.
- In a pause there are no updates, after one for the last tick. Over HTTP a space is then sent every five seconds, so that no proxy hangs up. Over gRPC, the header `baton-world` shows that a watch has been taken up all the same. If an outage takes the clock back to where the world stopped, the watch begins again with `reset`.
- If a region stops, the watch waits half a second for it. Then it goes on without that region, and names it in `stale` until it has caught up.
  A region that is only slow is left behind too, once it has held another back by half a second in all. If all the watch's regions are slow alike, it keeps to their pace.
  A region is also stale while too few of its servers say [how far it has got](client-time.md). Its `tick` may then be the update's own.
- An entity that leaves for a region outside the watch is shown as `crossing` until the region that it left has the verdict.
- Entities that are set aside are not for the table, nor is a second live one with the same id. Each tick lists them all in `set_aside`, which is absent if there are none.
- An entity that may have moved into a stale region is not listed as `gone`. It stays as it was last known, until it turns up or no region is stale. If it is known to have left a region, it is shown as `crossing` out of that.

`/v1/view` waits up to two seconds for [the tick that is now](client-time.md), and does not wait for a region to load. It may span at most 64 regions.
Over `limit` (at most
500,000) it gives [a sample](../docs/labels.md#samples). Entities that are set aside share their ids with others. Their rows come last, and take at most half of a sample. All is little-endian, and each array is aligned for a typed array.

`counts` (all but fire) and `fire` go by rows from the south-west, over the box cut to the world. Each
side has at most 512 cells. It takes `bbox`, `bbox_m`, `region` and `kind`, and loads no region: one
that is not in [the mirror](../docs/gateway.md#the-mirror) (`"live": false`) is counted from its newest certified checkpoint, which is up
to a minute old. An entity that is crossing counts in the region that it is leaving. A checkpoint has it until that region has the verdict, so the neighbour may count it too.
`Status` has each region's current number of live entities, which leaves out those that are crossing or set aside.

### The mirror

Every read is answered from the *mirror*: the gateway's one copy of the regions in use, which it keeps up to date from their certified blocks.
A region is loaded by the first request for it, which replays up to a minute of its blocks, and is dropped a minute after the last. A snapshot waits beyond `--timeout` for as long as regions keep loading.
After that a read of "now" costs [one round trip](client-time.md) to the region's servers, and a wait for the block that is due. [Performance](figures-of-older-code.md#reading-through-a-gateway) has figures.

- **Memory.** An entity takes about 500 bytes. The mirror may come to hold the whole world. On Linux the gateway heeds what the machine, its control group (version 2) and `ulimit -v` leave it.
  A region that does not fit is not loaded, and a watch is refused. One that grows when under 64 MiB are left is let go, and is stale until it fits. Large requests take turns. Answers that are read slowly may hold about a fifth of the space that is left.
- **The past.** The mirror remembers at least two seconds of each region. A snapshot of an older tick, or a watch that is resumed or read further behind,
  loads one more copy of its regions. Readers within 40 ticks of each other share it.
- **Finding.** If every region is in the mirror, an entity is found there. Otherwise the servers are first asked where it is. Its handoffs always come from the servers, so `handoffs=0` is far quicker.
  If one cannot be read within the timeout, the entity and the later ones are given all the same, and `handoffs_problem` says why.

### Running it

The gateway works by the servers' time, so a wrong clock does no harm. If it is over half a second off, the
log, the map, `/healthz` and `Status` have a `clock_warning`: see [`operating.md`](../docs/operating.md#a-wrong-clock).

It stops on SIGTERM or Ctrl-C: each stream ends with `unavailable`, and requests in progress get three
seconds to finish. Logs go to standard error, as JSON with `--log-json`; `--log info,baton_gateway=debug` logs
every request. It keeps nothing on disk but its folder of tokens, and the world's [amendments](../docs/amending.md).

`/healthz` gives `{"health": "degraded", "clock": "running", "regions": 4, "regions_ok": 3}`. That is `ok`, `degraded`,
or `cut_off` with status 503 when no region is both reachable and on time. A paused world is `ok`, and an interrupted one `degraded`.

| `baton_gateway_…` | |
| --- | --- |
| `requests_total{route,status}` | by HTTP status, which for gRPC is always 200 |
| `reports_total{outcome}` | rows: `applied`, `left_out`, `superseded`, or an error's code |
| `commands_total{outcome}`, `command_seconds` | `applied`, or an error's code |
| `region_ok`, `region_lag_seconds`, `region_held_borders`, `region_leader_changes` | each by `region` |
| `region_throttled{region,agency,quota}` | 1 if that quota was met in the last 5 s |
| `evidence{server,agency}` | verified offences |
| `clock_speed` | exercise seconds in a second of wall time; 0 while the clock stands still |
| `clock_error_seconds` | how far this machine's clock is ahead of the servers' time |
| `mirrors`, `past_mirrors` | the regions in the mirror, and the further copies for readers of the past |
| `unreachable_servers`, `watched_regions`, `searches` | |

Apart from the mirror, its memory is bounded by these limits, past which it answers `exhausted`: 100,000 regions and 10 million entities summed over all watches,
16 million entities in answers that are read slowly, 512 copies of regions' pasts (or one for each region), and 4,096 requests in hand with each token. One watch may span 512 regions, and its entities are judged when it begins.
At these others a caller first waits its turn: 8 snapshots or exports at once, 8 searches of the servers, 8 views of the map,
256 `SendMany` calls, 512 MiB of batches and their unread answers, and 65,536 unanswered commands of batches. One command may take 256 KiB, and any other gRPC request 64 KiB.
A gRPC channel has 200 calls in hand at once. Each may send 512 KiB in a round trip, and the gateway keeps that much of one that waits its turn. If the open connections could so fill an eighth of the free memory, a new one's calls share 1 MiB instead.
Each connection that waits to send a table or batch counts for 1 MiB. Once those would fill half of the free memory, the next is refused as `exhausted`.
A snapshot that is read slowly gives up its turn, and is cut off if it is not read for 30 s. A watch that is not read waits for its reader. A search ends when its caller hangs up.

A caller that has kept the gateway waiting for 5 s gives up what others are waiting for, and otherwise may take its time. A table, or a batch over HTTP, of over 256 KiB that comes slowly is refused as `exhausted`,
and so is a `SendMany` call that sends nothing, after its earlier batches have been answered. One whose answers are not read ends as `unknown`: its batches without an answer may have taken effect.

The gateway is a library too: `baton_gateway::Settings::routes` adds routes behind the same check of tokens.
Each route must name the role that it needs, and one that names none is refused to everyone.
