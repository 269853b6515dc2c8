# Regions keep the order of writes

This rule is modelled, and not yet built. Until it is, [G1123](bugs/G1123-a-batch-that-timed-out-undoes-the-next.md) and [G1800](bugs/G1800-a-killed-caller-undid-the-next.md) are open.

## The problem

Callers keep the order of writes, with [generations, leases and first ticks](given-up-calls.md) and [lock files](killed-callers.md), in two languages. A killed program's late write still undoes one that another machine has had confirmed.
That was called a limit, since a dead caller looks like a live one on a slow link, whose write must apply. But it need not apply *at once*. A live caller can be refused and ask again, and a dead one cannot.

## The rule

1. Each write leaves a *mark* on its entity's motion, on the rest of it, or on both, which has the tick, the caller and its generation, and goes wherever the entity or its freed key goes.
2. A write carries `since`, a tick of that entity's own history that its caller had from a read or a refusal, and is refused as *overtaken* if a part that it writes has a later mark, unless its own caller left that in the same or an earlier generation.
3. A caller raises its generation whenever it gives a call up, and only that caller asks again, only after such a refusal, and for the rest of that entity's batch too.
4. A write that is overtaken twice gets the entity's *turn* for twice as long as it has waited, and meanwhile every write that has waited less is refused.
5. A bare request, which names no caller, leaves its mark and waits for a turn, but is never overtaken.

So a write that was given up undoes none that took effect after that. The one exception is a call that its own caller had open at the same time, where either order is right.
That rests on no clock, lease, wait or file, and on nothing that a gateway remembers. Only the turn has a length, and a wrong one costs time alone.

## The models

[`order`](../lab/spec/src/order.rs) has one key, two regions that tick independently, and up to three calls. Any call may be given up at any moment, and is delayed without bound.
The entity is released, accepted, refused, removed and born again, and a free key's marks last for two ticks. `Use` is a write that only needs the entity, as a boarding needs its vehicle.

| calls, by caller | regions | ticks | outages | states |
| --- | --- | --- | --- | --- |
| A sets; B sets | 2 | 5 | yes | 292,132 |
| A reports; B removes | 2 | 5 | yes | 380,826 |
| the same | 2 | 7 | | 1,441,277 |
| A removes; B removes and reports in a batch | 2 | 5 | yes | 730,228 |
| A uses and removes in a batch; B uses | 2 | 5 | yes | 953,067 |
| A sets and removes in a batch; a bare request sets | 2 | 5 | yes | 319,911 |
| A removes, and later sets; B reports | 2 | 4 | | 851,373 |
| A reports and sets in a batch, and later removes; B reports | 2 | 4 | | 1,769,466 |
| A and C write back a list that they have read; B sets | 2 | 4 | | 2,601,984 |
| two threads of A set; B sets | 1 | 5 | | 92,738 |

In none is a write undone, applied twice or out of its batch's order, or a tag lost.

[`order::turns`](../lab/spec/src/order/turns.rs) has writers that never rest, and counts time from the present, so its runs have no end. A near writer's round trip takes 1 or 2 ticks, a distant one's 3 to 6, and a turn at most 8.

| writers | no write waits longer after its first refusal | states |
| --- | --- | --- |
| one distant, one near | 12 ticks | 1,227 |
| one whose round trip is anything from 1 to 8, one near | 22 | 5,352 |
| one distant, two near | 18 | 188,048 |
| one distant, one near, one near and bare | 16 | 80,985 |
| two distant, of which one may die at any moment, and one near | 27 | 1,288,361 |

All the tests take 64 s of CPU.

## The counter-examples

Each is a `Flaw`. *Old* is the write that was given up, and *new* the one that it undoes.

| without the rule | what happens |
| --- | --- |
| `SinceFromAnyRegion` | Old has tick 1 from a leading region. New applies at tick 1 of a lagging one, so its mark is not later. With one region this is sound. It was the first design |
| `SinceFromSource` | The source has released the entity, and is read at tick 3. The destination lags, accepts at 2, and applies new at 3. So a frozen entity gives the tick of its release |
| `SinceFromClock` | Old has the tick that is due, an outage takes the clock back, and new applies before that tick. With no outage it is sound for a write that is sent after the other was given up |
| `BorderDropsMarks`, `RiderDropsMarks` | New applies, the entity crosses, and old finds no mark |
| `RemovalDropsMarks`, `BindingDropsMarks` | An old report revives a key that was removed |
| `KeyComesHomeEarly`, `BornEarly` | A key's marks pass to a lagging region, and are dated, or followed by new's, no later than old's `since`. So a key's steps follow each other in ticks, as a handoff's do |
| `ForgottenIsUnwritten` | An old report waits until the removal's marks are dropped |
| `AgeByClock` | The same, though a write lasts no longer than a mark: its last tick was counted from a clock that an outage then took back. So a key with no marks counts as written just before the oldest tick that its home remembers, which bounds a write's age in the home's own ticks |
| `RemovalChecksOnePart`, `UseLeavesNoMark`, `BareLeavesNoMark` | An old removal erases an entity that has since been set, boarded, or written by a bare request |
| `ExemptsGateway` | Old and new come from two callers through one gateway, and old passes as that client's own. This too was in the first design |
| `KeepsGeneration` | Old passes its own caller's new |
| `AsksAgainInOldGeneration` | A thread asks again, after another thread has given old up. Its mark has the old generation, and lets old in |
| `UseSignsItsMark` | A dead caller's boarding, which the vehicle's marks do not check, makes the mark its own, and its removal then passes. So an unchecked write leaves a mark with no name |
| `GatewayAsksAgain` | The gateway repeats a dead caller's write with a fresh `since` |
| `AsksAgainAfterUnknown` | The write applies twice. So it does after a refusal that is not certified, which may be false |
| `BatchGoesOn` | A batch's drive is overtaken, and its set, which has another mark, applies first |
| `RetagsUnread` | The TAK bridge asks again with the refusal's tick, and erases the list that overtook it |
| `NoTurn` | A feed overtakes every attempt of a distant commander. **Without the turn, the design fails** |
| `FirstComeFirstServed` | Two near writers pass the turn between them |
| `FixedTurn`, `BorderDropsTurn`, `BareIgnoresTurn` | The turn is over, lost or ignored before the commander's next request has come |
| `EndlessTurn` | A caller dies with the turn, and nobody writes again |

Two cases remain, and a test shows each.

- A bare request that was given up can undo a later write. It has the same bytes at the same time as a new one.
- A caller whose round trip is longer than any turn can starve. So a turn has no fixed bound, and only its own write's last tick cuts it short.

**Some writer must wait.** A write cannot be applied over another until its caller has been heard from after that one, or it might have been dead by then. So a distant order gets in only if nobody writes that part for one of its round trips, and any rule must hold a busy feed up for so long.

## The options

These were reasoned, and not modelled.

- *One mark.* Each label on an entity that has a feed would be refused twice, and hold the feed up.
- *An overtaken write counts as applied and then overwritten.* That is true of a set, but not of a boarding, a retirement or a loan.
- *Only a caller that has started or given up since old left overtakes it.* A steady feed would then hold nobody up, with no turn. But a standby that has been running all along could be undone, and a loop of `baton send` would starve a commander.
- *Wall time in place of ticks.* It needs no refusal when the writer changes, but a wrong clock would lose a write.
- *A turn at the first refusal.* It saves a contended order one round trip. But most first refusals mean only that another caller wrote long ago, and each late write of a dead caller would hold a feed up.
- *Rows with ticks ignore each other's marks.* Two feeds for one key would not contend. But a row that was given up would undo a later one with an older tick, which it does not today.

## What it costs

All this is counted, and not measured.

| | |
| --- | --- |
| a mark | 16 bytes: 4 for the tick, 8 for a hash of the agency and the caller's id, and 4 for the generation |
| an entity, in memory, checkpoints and releases | nothing until it is written, and then 16 or 32 bytes. A turn adds 8 while it lasts |
| a free key | 32 bytes more in the record that it has already, for as long |
| a command | 20 bytes, beside the 180 that a steer costs |
| a bulletin | 20 bytes for each call that has rows in it, and 8 more for each row that asks again |
| a caller that was the last to write that part, or an entity that nobody has written | no round trip more, and no read. That covers a steady feed, at a comparison and a store for each row |
| a caller that has read the entity, as `baton send` and the bridge do | none, unless somebody has written since |
| any other first write after another caller's | one round trip more. A restarted feed sends its first table twice |
| an order against a feed that writes within each of its round trips | two more. That entity's rows wait for one, and so does their table's answer |
| a caller that dies with the turn | that entity waits for twice as long as the caller had |

Python no longer needs a greeting or a thread for each call, and nobody waits 15 s after a kill or a restart.

## What the models leave out

- They are two. The turn only ever refuses, so it cannot break the first one's invariants. But no model has a turn beside a batch, a use or a removal, or a crossing that takes time.
- A key's steps are one step each. A lost `Unbind`, an expired reservation and two gateways that bind at once are left to the rules that they have.
- Each write has a tick of its own. Rows have no dates, and none is superseded or left out.
- Closures and shapes are taken for an entity that never moves, and a spawn by key for a report if the key is free and a use if it is not.
- Copies, dedup counters and liars are in [the other models](model-checking.md). Quotas, loans and the gateway's memory of homes' ticks are in none.

## How to build it

Steps 1 to 3 change nothing for users, since a write with no guard is bare. Steps 4 to 6 must land together.

**1. Types, in `crates/protocol`.**

```rust
pub struct Writer { caller: u64, generation: u32 }
pub struct Mark { tick: Tick, writer: Option<Writer> }
pub struct Turn { first_refused: Tick, until: Tick }
pub struct Marks { motion: Mark, rest: Mark, turn: Option<Turn> }
/// A bare write has no writer. `since` is tick 0 if its caller knows nothing.
pub struct Guard { writer: Option<Writer>, since: Tick, first_refused: Option<Tick> }
```

Stored bytes must keep their meaning, so add variants, and no fields. `Order::Guarded(Guard, Box<Order>)` wraps a copy, a `RetireSeen`, a closure, a `Draw` or an `Erase`. A new kind of bulletin has a guard for each run of rows.
`Marks` go in `Resident`, beside the dedup counters and behind a flag as `Extras` are, so riders carry them and readers never see them. `Obstacle` and `RowReply` each get `Overtaken`.
Gate all of it on `Edition::plays_format12`, or on the next format if 12 has been released. Before the gate a guard is `Malformed` and nothing leaves a mark, so a gateway refuses a guarded write as `unavailable`.

**2. The region,** in a new `tick/marks.rs`, and again in the audit's replay and in `lab/spec/region.md`.

| write | is checked against, and marks |
| --- | --- |
| a report, a `Renew`, `Steer`, `Drive`, `Board`, `Alight` | motion |
| `Set`, `Label`, `Invite`, `SetDown`, `Offer`, `Accept`, `Recall` | the rest |
| `Retire`, `RetireSeen`, a removal | both |
| the vehicle of a `Board`, and the live entity that a spawn by key finds | only its turn. It marks the rest, with no writer |
| a closure; a `Draw` or an `Erase` | one mark of the region's; one of the agency's. Neither is ever dropped, and a refused `Draw` uses up no upload |
| a spawn with no key, an `Upload` | nothing |

- Check after `WrongAgency`, `Replayed` and `OutOfOrder`, and before `Superseded`. A `since` or `first_refused` that is not in the past is `Malformed`. Every answer that a caller takes for success leaves a mark, so a superseded row does too.
- A write with no `first_refused`, or a later one than the turn's, is refused while there is a turn. Otherwise, if it is overtaken and has a `first_refused`, it takes the turn until `now + 2 * (now - first_refused)` or its `valid_until`, whichever is sooner. Any write that applies ends the turn.
- A guest's boarding never passes the host's turn, whatever it claims to have waited.
- `Overtaken` does not raise the dedup counter. So a copy that is pipelined behind it is `OutOfOrder`, as after `Busy`.
- A release whose marks are later than its batch, or whose turn would outlast any command, is `Invalid`.
- The note that an entity is gone keeps its marks, and `Gone` gives them. `Unbind` takes them home, which dates both by its own tick. If the note has expired, they have no writer.
- A free key with no record counts as written, by nobody, one tick before the oldest record that could still be kept. A binding keeps the key's marks, `Bound` gives them, and `Create` is judged against them and gives them to the entity.

**3. The client.**

- Each step of a key is valid only after the tick of the reply that it follows.
- `Overtaken` ends a guarded command, and all of its call's commands that are queued behind it for that entity, whose outstanding copies must be answered first. Other calls' commands go on with a new `after`. For a bare write the client itself asks again, with `first_refused`.
- A waiting row is replaced only by a newer one of the same caller. A tolerance leaves a row out only as a `Renew` under its own guard.

**4. The gateway.** `baton-caller` and `baton-generation` keep their form, and become the `Writer`. `baton-first-tick` and `baton-last-tick` stay as bounds that a caller may want.

- An entity that is read, and each `overtaken` failure (HTTP 409, gRPC `ABORTED`), has a `since`. It is opaque text, which holds the entity's id or key, the tick and `first_refused`, so that the gateway can refuse one that is for another entity. The tick is that of a certified block in which the entity was live, or else of its release.
- A command gives it back in a field, a table in a column, and a call with one write in `baton-since`. A `since` with no `baton-caller` is `invalid`.
- `baton-run` comes with every answer, and also holds a count that the gateway raises as it verifies blocks. For each region the gateway keeps a few pairs of count and certified tick.
  For a key with no entity, it raises `since` to the newest tick of the home that it had by the caller's count. So a feed's new keys are not refused. Another run's value, or none, costs one refusal, and is no longer `unavailable`.
- On a stream, an entity with an overtaken command stays barred until a command for it comes with that refusal's `since`.
- A hang-up still stops a call's copies, but only to save work. `baton-prolong` is `invalid`, and the message names the upgrade step.

**5. The callers.**

- Python has one id for each process, and a new one after a fork. It raises the generation whenever a call ends unanswered or `unknown`, and reads it anew for each attempt. It asks again for what was overtaken, in order, until its timeout, and gives a last tick that follows that timeout.
- `baton send`, the event list's player, the bridges and `baton-sumo` do the same through the client. The player notes each attempt in its journal, as it notes copies.
- The TAK bridge gives each list of tags a new caller id, so that none of its own writes hides another's, and the `since` of its reading. After a refusal it reads again, and keeps only `first_refused`. That closes [B3151](bugs/B3151-the-bridge-erased-confirmed-tags.md).

**6. What goes.** `intents.py`, `doubts.py` and most of `calls.py`; `crates/baton/src/intents.rs`; the gateway's `calls/maxima.rs`, and the generations and prolongations in `calls.rs`; and the bridge's following of blocks in `tagging.rs`. That is about 900 lines.
`commands/precedence.rs` and `in_order.rs` order the writes of a caller with no id on one connection, which is promised. They can go only if the gateway makes each connection a caller, raises its generation at a reset, and asks again for it while its call is open. That is not modelled.

Each test of those files is first restated against the new rule. `test_a_killed_program_undoes_no_write_from_another_machine` loses its `xfail`.

**The upgrade steps,** for the changelog.

- A program that uses Python or `baton send` needs only the new package. The old package has a new id for each call, so its second write to an entity fails as `overtaken`. The folder `calls` in the state folder may be deleted.
- A program that sends `baton-caller` keeps one id while it runs, and sends an `overtaken` write again with the answer's `since`. In place of `baton-prolong`, it gives a later last tick, or none.
- A bare request works as before.
