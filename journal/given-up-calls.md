# A call that was given up never undoes a later one

This now holds only bare writes in order. For all others, [regions keep it](order-of-writes.md).

## The problem

The client already kept a write that the *gateway* had given up from undoing a later one ([G804](bugs/G804-an-unknown-command-undid-a-report.md), [G900](bugs/G900-an-unknown-row-undid-a-command.md)). It never heard that the *caller* had.
So, with no fault at all, a `retire` that timed out erased an entity whose later report was confirmed, in 12 rounds of 12, and a table that timed out undid the next `drive` in 10 of 10 ([G1123](bugs/G1123-a-batch-that-timed-out-undoes-the-next.md)).
Two locks, a turnstile for each connection and a line for the whole gateway, ordered only the moment of issue. They cost a busy gateway up to four fifths of its rate of small batches.

## The rule

1. A call is given up when its caller hangs up, or makes a call with the same id and a higher generation.
2. From then on it starts no write, and each write that it has started takes effect before any later write through the same run of a gateway that it could undo, or never.
3. A write takes effect only from its call's first tick to its last, so a call through any other is safe if its first tick follows that last one.

Each call has one lock, under which it either starts a write or is given up. Calls do not wait for each other.

## The options

**How a caller says that it has given up.**

- *A hang-up alone.* A link that delays a request delays its hang-up too, and the gateway then sees a live call: undone in 10 rounds of 10.
- *A number for each call,* as in TigerBeetle, allows one call at a time. *An idempotency key* stops repeats, but not reordering. *gRPC's deadline* is relative, and starts late after a stall.
- *A generation,* like a Kafka producer's epoch, allows many calls at once. Chosen. It is in headers, so one form serves HTTP, gRPC and streams, and no message changed.

**Whose id Python sends.**

- *One for the connection.* One thread's Ctrl-C would give up every other thread's calls, and a fork would share its parent's counter.
- *One for each thread.* A pool may run the next call on another thread, which would then be unordered.
- *One for each call.* Chosen. A call that ends unanswered is fenced, by an empty call with its id and generation 1, before any thread's next write. The gateway remembers only ids that have been raised.

A table already began with an empty call, whose answer now brings the tick from which the last tick is counted. Commands pay one more round trip to the gateway for that, which takes [under 2 ms](command-tail.md#the-figures) on one machine.

**Callers with no id.** [G1122](bugs/G1122-a-send-that-timed-out-undid-the-next.md)'s promise had to outlive the turnstile: on one connection, a call that was reset does not undo the next.
Hyper shows a reset only by dropping the handler when that is next polled, and the request's body ends as if it were whole. Yielding before each write would keep the turnstile's cost.
So a connection's writes are polled by its own task, in the order in which its frames woke them (`in_order.rs`). A large table is therefore decoded on that task. Reads keep tasks of their own.

**The last tick** caps `valid_until` of a command, and of each bulletin that has one of the call's rows. So the regions enforce it, whatever the gateway's clock says.

**A wrong guess.** A row that was given up used to be sent all the same while an older row of its key still had a caller, since it was the newest. So a removal could still undo a later command. Such a row is now dropped, and the older one is sent.

## Another gateway, or a restarted one

The order was kept by one gateway in memory, so it did not hold through another ([G1234](bugs/G1234-a-restarted-gateway-forgets-given-up-calls.md)). Only regions outlive a gateway, and they already enforce a write's ticks. These options were reasoned, and the last was built.

- *Regions refuse a write that is older than the entity's newest.* No caller would wait, or need a header. But every entity would carry a date across borders, and of two live callers the more distant would be refused again and again.
- *Wait for the last tick as it was.* That is five minutes in which a feed sends nothing, after each restart of its gateway.
- *A successor waits for its predecessor's lists,* which live 100 ticks. But nobody can tell a dead gateway from a frozen one, which signs again when it wakes. That is the case that the first test stages.
- *The last tick follows a timeout.* A load may rightly wait its turn for minutes, so no timeout is both short and long enough.
- *A lease.* Chosen. The last tick is 15 s off, and the caller prolongs it every second with a header of its own, since callers may share one id among calls with different last ticks. A copy that expires after its command was prolonged is sent again.

Python remembers the greatest last tick in doubt for each run, and gives a call through any other run a first tick after that. Each call names the run that greeted it, or a restart between the two would leave the doubt under the wrong name.
`baton send` has no successor to tell, so before it exits with 3 it stops signing and waits until its last copy has expired. It first waited for the list's 100 ticks, which are minutes in a slow world. So its copies now last five seconds of wall time.

**What it costs.** Python's `unknown` commands stay in force for 15 s and no longer five minutes, and a call expires if its program or gateway is frozen for that long. A proxy that spreads one caller's calls over several gateways is refused. Each call starts a thread.

**What was left** is that a caller that is killed told nobody its last tick. [It now writes that down](killed-callers.md). `a_session_has_signed_nothing_until_a_server_may_have_its_command` now asks `signed_until`, and is otherwise unchanged.

## The lease under test

All was on real processes, with four servers.

**A feed stood still after a restart of its gateway.** [The documented loop](../docs/reports.md) sent 2,000 rows and a removal for each tick, and its gateway was killed three times. These are the seconds until the next step was confirmed. The third kill fell between two calls.

| | first | second | third |
| --- | --- | --- | --- |
| rows with ticks, before | 15.3 | 15.3 | 0.8 |
| rows with ticks, after | 0.8 | 0.8 | 0.7 |
| rows with no tick, after | 15.3 | 15.2 | 0.8 |

Regions keep a key's newest row whichever comes first, so a table whose ticks are no older than those in doubt no longer waits (`doubts.py`). That is the client's own rule in `precedence.rs`, and `baton-sumo` dates all its rows.
A removal beats a report of the same tick, and the loop sends both again with one tick. So the keys of the newest removals are kept too.

- *Rows with no tick still wait.* The old gateway dates such a row when it gets it, which may be after the later one. A header that caps the date would shorten the wait to some seconds, but a wrong cap would lose a row in silence, where a wrong last tick only refuses it. Not built.
- *Commands still wait,* whatever their entities. Python cannot tell which key an id has, or who is aboard what.

**Faults found.**

- [A faster speed ended leases](bugs/G1540-a-faster-speed-ended-a-call.md). A lease now follows the planned speeds.
- A table that came after its last tick, as when its program was frozen, raised a bare `BatonError`. That ended a program written to format 10's loop. It is now `UnavailableError`.
- By reading, a prolongation would wait in its caller behind 200 open calls. [More connections](python-behind-proxies.md) end that.

**What held.** A load of 80,000 commands for 500 entities, of 20 MB, met each fault in turn. Each entity's last value was then checked against the answers, and none was wrong.

| fault | applied | unknown | not sent |
| --- | --- | --- | --- |
| speeds 0.1, 10, 0.2, 5 and 1 | 80,000 | 0 | 0 |
| a pause of 18 s | 80,000 | 0 | 0 |
| all servers killed for 20 s | 80,000 | 0 | 0 |
| the gateway frozen for 8 s, and then for 17 s, when gRPC hung up | 21,263 | 1,933 | 56,804 |

**The witness,** for 60 s on four cores that other tests shared. Seed 120631 gave up 84 calls, and every promise held. Seed 120632 gave up 109, and none undid anything, but it broke promises 15, 16, 31 and 45.
That was in `cut_the_power_with_f_dead`, after four amendments: groups stayed halted in doubt, the world was interrupted, and the round got stuck. The fault was the witness's, which read standings from the summed `/metrics`.

**A test that changed.** `test_a_gateway_that_outlives_an_outage_goes_back_to_where_the_world_stopped` now starts its clock once the servers run. On a busy machine its world was interrupted before the first command, presumably by their slow start. It checks all that it did.

**A limit that was not written down.** A last tick that is in doubt takes longer than 15 s to come if the clock is then slowed, or set back after an outage. The old gateway could still sign until that tick, so the wait is needed.

**A second reader's verdict.** `a_session_has_signed_nothing_until_a_server_may_have_its_command` and the test of a Ctrl-C are as strict as before.

## One queue for an entity

The client ordered each pair of kinds by code of its own: a report against an abandoned command (`make_way_for_report`), a command against an abandoned row (`steps.rs`, `put_behind`), and a spawn against a removal (`doomed`).
Each entity now has one queue, in `commands/precedence.rs`. Any write that is given up joins it, and any later write overtakes those in it that could undo it. One table says which those are.
That also covers a pair that had no code: a row that is given up, and a later row with an older tick. A row that is never given up now costs no record at all.

**Not chosen: every write in that queue,** whether given up or not. This was reasoned, and not built.

- It would promise nothing more. A row can join its entity's queue only once its key has been looked up, and a command cannot wait for all such rows, since one halted home would then stop every command. So a row must still be dropped when it is given up.
- A command would wait behind a bulletin in a halted region that its entity has left, and end as `unknown` in a sound one.
- To overtake live bulletins instead would let a stream of commands for one entity starve the thousand other rows of its bulletin.

**What stays apart.** `retirements.rs` orders a `retire` by id with spawns by key. Only a reply shows that the two are for one entity, so neither can be queued behind the other.

`whatever_is_given_up_takes_effect_before_the_entitys_next_write_or_never` tries all 35 pairs, at three stages each. The older tests of each pair are unchanged.

## Dates

A row with no tick gets the latest tick that can be due ([G1121](bugs/G1121-a-later-row-lost-through-a-slow-gateway.md)). The high-water mark is kept as a time and not a tick, so it needs no reset after an outage.
Three things followed from dates that may be ahead of the client's own time:

- At ten times real time, a round trip of 0.2 s is already the 2 s that a row may be ahead. Undated rows get the uncertainty of the time as their bound, and so are never `out_of_range` for it.
- A resume can give up a tick that is not yet due by the client's time. Rows with such ticks now end too.
- A table that waited for memory across a resume was recognised only until its tick came round again. Its terms now keep the schedule that dated it.

## Tests that changed

| test | change | why it is as strict |
| --- | --- | --- |
| `a_later_call_waits_for_a_batch_that_goes_on_without_its_caller` | removed with the lock | It kept a batch from being issued after its caller's next call. `a_hang_up_gives_up_what_a_call_has_started_and_it_starts_no_more` checks that nothing is issued after the hang-up |
| `a_batch_keeps_its_room_until_it_has_ended_though_its_caller_hangs_up_at_once` | the handler is dropped at its first poll, and the call once the batch is issued. The timeout is 3 s | It still checks that commands in force keep their room, and give it back. A batch that is dropped before it is issued now holds its room only until each command is refused |
| `a_row_outlasts_the_impatient_caller_of_one_that_supersedes_it` | the patient row is applied, and not superseded | It still succeeds. The old answer needed a row to be sent after it was given up |
| `a_distant_client_with_a_slow_clock_is_not_a_tick_behind` | checks the date, and not the time | Same clock and link. It allowed 50 ms, and now allows no tick, at 100 moments |
| `a_row_that_is_dated_before_the_resume_and_handed_on_after_it_undoes_no_later_one` | a second case | The first is unchanged |
| `test_a_ctrl_c_ends_the_call_that_would_send_the_rest_of_a_load`, `test_a_part_of_a_table_does_not_race_with_one_that_has_its_keys_first_row` | allow for the greeting | The same call must be cancelled, and the same parts ordered |

**A second reader's verdict.** The list is whole, but for tests that only pass the new `Terms` or `Call`. Each is as strict, with two remarks.

- `a_row_outlasts_the_impatient_caller_of_one_that_supersedes_it` now also demands that the row which was given up is not applied. That is stricter.
- The test of a table's parts no longer counts the greeting, which its mock now swallows. `test_a_call_that_was_given_up_is_refused_if_it_comes_after_any_threads_next` needs that greeting, so it is still checked.

## Trial runs

On real processes, 40 callers each gave up one of seven writes, and sent one of six for the same entity. They hung up over HTTP/1, reset a gRPC call or stream, or raised their generation while the request, its body or its hang-up was delayed.

| run | pairs | undone |
| --- | --- | --- |
| no fault | 1,728 | 3, all [G1230](bugs/G1230-a-given-up-report-superseded-the-next.md) |
| with that mended, a row and then a report | 2,443 | 1, with no id over HTTP/1 |
| two reports, with an id or on one gRPC channel | 3,100 | 0 |
| the same ways, entities that keep crossing, pauses, frozen servers and a frozen gateway | 1,494 | 0 |
| crossing, at ten times real time | 982 | 0 |
| crossing, on a small budget | 1,705 | 0. Some had the right plan and stood still, as the quota for motion makes them |
| the same again, and on a smaller one | 2,562 | 1, with no id over HTTP/1 |
| two labels with no id over HTTP/1, the second sent the moment that the gateway closes the first connection | 4,139 | 3 |
| the same, 50 ms later | 4,900 | 0 |

- So a busy gateway can take a call on one connection before it has acted on a hang-up on another. [The limit](../docs/limits.md#calls-that-are-given-up) for callers with no id blamed only links and proxies, and now says so.
- Python, interrupted behind a relay that delayed its request, held on one connection, from another thread and in a fork. It failed [on a new connection](bugs/G1231-a-new-connection-forgot-what-was-given-up.md).
  Format 10's package was undone in none of nine such rounds, and in at least two with its own gateway.
- Hundreds of interrupts at random moments can hang all of a connection's threads, with format 10's package too. gRPC's own thread then waits for one of its locks, which an interrupt has presumably left held.
- Waiting for the last tick, and then going on through another gateway, held in 4 rounds of 4. In two the old gateway was killed.
- 400,000 ids that raised their generations took 15 MiB, and the last 100,000 of them took none.
- Two faults were of other kinds: [a caller could hold up the others' rows](bugs/G1232-one-callers-last-tick-held-up-the-rest.md), and [a boarding could be undone](bugs/G1233-a-given-up-retirement-undid-a-boarding.md).
- Not tried on real processes: a distant gateway, and JSON over HTTP/2.

The witness now gives calls up too. In 15 calm seconds on format 10's last release, it found 10 of 52 undone.

Promise 274 said: "No write takes effect after its call's last tick." A caller may now give a later one, so it speaks of the last tick that the caller has given.
