# Position reports

**The problem.** Simulators say "it is here now", and Baton took only "go from wherever you are". By commands, 24,000 SUMO cars were 74 m off at two steps a second, and the default quotas ended at 29,000 a second.
A command cost 18 µs on the servers, 19 in the client and 190 bytes. [Keys](keys.md) have their own entry. Of the options below, only those in bold were built.

## How reports travel

| option | |
| --- | --- |
| One command for each report | It has a number, a dedup counter, an answer and a chase, none of which a report needs |
| A new input of a block | Blocks are stored, and the mempool, forwarding and the judging of censors would all be written twice |
| Signed lists of their own, beside the commander | The client would need a second window, cadence and way to repeat what is lost |
| **One command, a *bulletin*, with hundreds of rows** | Consensus does not change, and the commander paces it. A key has one row under way, so a backlog stays in the client, where it is superseded |

A bulletin is answered once, and only its failed rows get replies. So a reporter reads summaries, and never its own reports again.

## Beyond a border

Driving there at the top speed would take 5 s across a large region, and would show a false velocity. **The motion simply starts at the reported place.** The entity is then outside its region, and the ordinary wake releases it,
border after border. No rule of the handoff changed. One that waits at a border keeps its status, or each report would send it to the back of the queue, and ask a closed neighbour again.

An entity coasts for 15 s, which outlasts the 12 s after which DIS gives one up. Without an end, a dead simulator's cars would drive on all day.
A region refuses a report from over 2 s ahead. Otherwise one that was dated during an outage, after which the clock is set back, would supersede every true report for as long as the outage lasted.

## Room in an entity

A record is two cache lines, and an entity filled 119 of its 120 bytes. It needed a pointer for a key, an altitude, a heading and a tick.

| option | |
| --- | --- |
| A table beside the entities | Every handoff, event, checkpoint and mirror would have to carry it apart |
| Hide them in the attributes | A `Set` would drop them unless every caller took care |
| Box the two ends of a patrol | It changes `Plan` for every Rust program |
| **Keep attributes in 17 bytes, and not 24** | Sixteen are still inline. No byte is spare now |

The top bit of the kind's byte says that extras follow, so a plain entity keeps its bytes and hashes. Packing marks them with a combination that format 8 never wrote.

## Figures

But for the last table, each is one run of the development build, on 32 shared cores whose load was 85 to 195. So trust the CPU times and the bytes, and not the waits.

One agency reported 60,000 cars every 0.6 s to 16 regions on four servers. The same cars on their own plans are subtracted. 92,300 reports a second were applied, since the first 60,000 births used up the one patch's budget.

| for each report | | aim |
| --- | --- | --- |
| CPU of all four servers | 3.8 µs | 10 |
| CPU of the client | 1.7 µs | 6 |
| bytes: from the client, between servers, to the reporter and one watcher | 40, 4 and 15 | 100 in all |
| written to all four disks | 150 bytes | |

- `field-feeds.toml`, with its other crowds cut to 42,000 and almost no commands or watchers, applied 99,300 a second and none failed. The error was 1 mm at p50 and 9.8 m at p99. The p99 of a report was 630 ms, while ticks themselves lagged by 218.
- The whole scenario did not fit in what was left of that machine. In one run ticks lagged by 3.9 s at p99 and 22,800 reports a second were applied. In another the world had not drained by the end.
- `report_rate.py` spent 0.3 µs a report in Python, and its gateway about 3. It waits for each step, and reached 165,000 a second with 100,000 keys on 12 servers, 149,000 with 200,000 on 16, and 225,000 on 24 at a load of 60. **The aim of 250,000 was not reached there.**
- With one crew of four paused for 20 s of 25, 80% of the reports were applied and the rest superseded. None failed.

`field-feeds.toml` with all its crowds ran once for 25 s, in a release build of `628a6ef4` on 32 idle cores ([the method](crews.md#method)). It passed its audit, and **missed four bounds**.

| | measured | bound |
| --- | --- | --- |
| reports applied | all 2,500,000, at 100,000 a second | 95,000 a second: met |
| error of a position, p50/p99 | 0.001/9.6 m | 0.5/25: met |
| report, p50/p99 | 297/362 ms | p99 300: **missed** |
| handoff, p50/p99 | 39/100 ms, and 89/149 for the transfer | p99 110: met |
| command, p50/p99 | 153/205 ms | p99 200: **missed** |
| cores of the servers | 7.46 | 5: **missed** |
| MB/s | 37.8: 11.7 between servers, 19.9 to clients and 6.3 from them | 36: **missed** |

## A test that was wrong

The simulator demanded that a last batch get through once the world has recovered. In seed 10^18 + 10^10 + 13 a late motion paused the world while a new key was taking its steps, and the row rightly failed as paused.
Now that batch is sent again until it gets through, and a batch that is refused whole is judged as a refused command is. Judging every refused row so failed 8 seeds of 70, since a batch ends with its slowest row, which may be long after the refusal.
[A second reader](changed-tests-crews.md#the-simulators-judge) narrowed that excuse to a clock that has changed or stood since the batch was sent.

## The finer rules at format 10

Each column but `key` has a value for every row, or one for all. Python takes them by name, or from a data frame, a dict or a structured array.
A frame's index counts as the columns that it names. A masked cell is empty, and so are `pd.NA` and JSON's `null`. A key, a place, a velocity or a tick may not be empty, but a lone `null` leaves its column out.

| column | |
| --- | --- |
| `key` | A key that has no entity gets one |
| `x_m` and `y_m`, or `lon` and `lat` | It must be in the world |
| `tick` | When it was there. The default is now. It may be up to 2 s ahead, and then takes effect at once, worked back to now. If that place is outside the world, it takes effect when its line enters: the key's later rows and the call's answer wait too |
| `vx_mps`, `vy_mps` | East and north. The default is 0 |
| `altitude_m`, `heading_deg` | Optional: NaN or `null` is none. They are kept as they are given, to a millimetre and a hundredth of a degree |
| `kind`, `attributes`, and [`name`, `type`, `priority`, `tags`](../docs/labels.md) | Only for a key that has no entity yet. Its first report counts, even if a newer supersedes that. The default is a vehicle |

Entities that are read have `key`, `report_tick`, `altitude_m` and `heading_deg`, if they have them at all. An entity loses its reported heading when it is taken aboard, steered as it moves, or driven with any plan but `stop`.

### What a report does

- **The newest wins,** by its tick. One that is no newer than the entity's last is *superseded*, and so is one that a newer overtakes while it waits.
- **An outage does not turn the order round.** A row is sent only once its region has certified the row's tick, unless you date it ahead. One that still waits when its time is given up ends as `unknown`. After a resume, the default tick is the first of the new run.
- **The entity goes on** at its velocity for 15 s from the report's tick, and then stands. It stops at the edge of the world.
  So a report ahead that would be worked back to outside the world takes effect in the tick in which its line enters, and is answered then. Other keys' rows do not wait with it.
- **A report beyond a border moves it by handoffs,** one for each border on the way, in a tick or two each. It waits at a border that is closed or full, as any entity does. The report still counts as applied.
- **With `tolerance_m`,** a report is *left out* if the last one puts the entity closer than that, now and a second later. It is sent all the same if the last is 5 s old, the altitude has changed by the tolerance, or the heading by over 3°.
  The region is told only its tick, and checks that the entity still follows the last one. So a report is also sent after a handoff, or when a command or another gateway has moved or removed that entity.
  One that is left out supersedes older rows, through any gateway, and leaves `report_tick` as it is.
- Commands work on such an entity by its id. The next report undoes a `Drive`. It also overtakes a command of the same gateway that is `unknown` and would move or retire the entity: that applies first, or ends as `expired`.
  If such a `retire` applies, the report is dated just after it, and makes a new entity. Nor does a row that is `unknown` undo that gateway's later command.
  A `board` waits until 20 ticks after the same gateway has reported its vehicle beyond a border. A rider takes no reports until it alights.

The answer comes when every row is certified or has failed. It counts the rows that were `applied`, `left_out` and `superseded`, and lists only the `failures`, with [their codes](../docs/gateway.md#errors).
Python raises the first, unless you give `check=False`. While the clock stands still, rows fail as `paused`.
A row with any code but `unknown` has had no effect, and never will. So one that a pause overtakes waits for the resume.
Rows are `unknown` when none of the call's has got on for the gateway's `--timeout`. Waiting for their turn or their agency's budget counts as getting on, for up to five minutes.

### One entity for each key

**Any row may be sent again,** after any error or crash, through any of the agency's gateways. A key never has two entities.
The same goes for a `spawn` that has a `key`: if the key has an entity, the answer has its id, and nothing changes. It keeps its order with a `retire` through the same gateway.

A **removal** retires the key's entity, unless that has a later report. Only a report from a later tick, or a spawn, gives the key a new entity, with a new id.
A report from over 6,000 ticks ago gives it none, and is `expired`. In a branch, so is a report or removal from before the parent spawned the key's entity. After a restart, a snapshot of your agency shows which keys are left to remove.

Each key has a *home*: one region, chosen by its hash, that says which entity has it. So:

- A new key takes four round trips, or about half a second. A gateway that has not met a key lately takes two to four.
- While a region is halted or cut off, the keys whose home it is get no entities, and their removals are not confirmed. Those rows end as `unknown`. Reports go on for entities that the gateway already follows, and for reported ones that are in the region of the new report.
- `retire` by id, or a removal that a crash cuts short, leaves the key at its home. When a home has no room for another under `entities_max`, the gateway first frees such keys, at most every five minutes. More than ten minutes after a retirement, freeing its key needs every region to answer.

[A region's rules](../lab/spec/region.md#bulletins) have the steps, and the [journal](keys.md) the reasons.

### Quotas

A report costs 48 bytes of its agency's [budget for commands](../lab/spec/region.md#quotas), or 72 with an altitude and a heading. One that is left out costs 24. A new key costs about 900, once.
So the default quotas carry 4,000 reports a second in each region, and 130,000 more in each patch. Beyond that, newer reports take the place of those that wait.
`baton check --reports-per-s N` says what links they need, and `python/examples/report_rate.py` measures what a world takes.
