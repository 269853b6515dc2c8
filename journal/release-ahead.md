# Releasing one tick ahead

## The problem

An entity was released in the tick in which it was first outside its region. The verdict must come at a later tick (H2), so every
crossing stood at the border for at least one tick, and a whole tick of each handoff's time was spent waiting for that rule.

## The choice

Motion is known in advance, so the source releases the entity in its last tick inside. H2 to H6 do not change, and the model in
`lab/spec` needed no change, since it has no map and may release in any tick.

**This hides a tick, and does not make the commit faster.** The entity cannot be commanded from one tick sooner. So reports give
`transfer_ms`, from the release, beside `handoff_ms`, from the border. More than one tick of notice would lower `handoff_ms` further
only by freezing entities for longer, so the audit and the outsider refuse it.

small.toml for 8 s on imitated links of 100 Mbit/s and 30 ms, with remote clients, at 9030218. One run each, of a debug build on a loaded machine, so only the medians mean much. Times are in ms.

| p50 / p99 | `handoff_ms` | `transfer_ms` | tick lag | command |
| --- | --- | --- | --- | --- |
| released at the border | 136 / 139 | 136 / 139 | 35 / 39 | 131 / 177 |
| released ahead, while the machine was busier | 86 / 121 | 136 / 171 | 36 / 70 | 132 / 185 |

So it gains exactly one tick of `handoff_ms`, and nothing of `transfer_ms`. At 30 ms a batch normally enters the block two ticks after its own, so a snapshot still shows
the entity at the border for one tick, where it showed two.

## What had to be settled

- **A late verdict.** An entity that is accepted after `prompt_ticks` used to go on from where it was released. That is now inside the
  source, so the destination would own an entity outside its bounds, and hand it straight back. The delay now counts from the border.
  A refused entity waits at the border too, and not a step short of it.
- **What readers see.** A frozen entity used to stand still, so it would have stopped a tick early, short of the border. It now keeps its path and
  velocity until the border. If the verdict is late it stops there, as it always did but for one tick less. No event says so, so the gateway tells its watchers.
- **Room.** Releases ahead come last in a tick, so they never take the last room from an entity that is at the border already. With no room,
  the entity is not held early: it goes on to the border.
- **Corners** need no rule of their own. The neighbour is the one that holds the next position, as it would have been a tick later.
- **A command** in the last tick inside is applied first, and can call the crossing off. One in the next tick is answered `Crossing`, and the dedup counter travels as before.
- **A retry after a refusal,** and an entity that arrives already outside its new region, gain nothing. Nor would positions that are reported from outside.

## Seed 1065

With a first version, at 801818b, this seed left 11 commands unanswered a minute after the healing. The guess was an entity that is handed on in
the tick of its arrival, and so always stays a border ahead of its commands. A rule against that made the seed pass, but the guess was wrong.

The trace shows a world with the smallest command budget, used up in nearly every tick, and a backlog that was still draining. Of 144 answers in ticks 500 to 599,
119 were `Replayed` or `TryAgain`: copies that had waited so long for budget that they were duplicates, or that the entity had moved on. The same waste is there without
any release ahead, where the backlog happened to be gone by tick 300, and with the rule, where it was gone by tick 600. So the cause is the
client's repeats under a small budget, and the rule was not kept.
