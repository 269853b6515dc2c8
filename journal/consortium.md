# Changing the agencies

Amendments could move seats, but a world's agencies, their keys and their quotas were fixed. A leaked key or a proven liar meant a new world.

## One mechanism

An edition already listed the agencies, and each region already adopted editions at a certified block. So the four new clauses only change that list,
and whatever looked an agency up now asks the edition that the region has adopted. The audit reads the same from each header.

| option | why not |
| --- | --- |
| Switch every region at one agreed tick | A group that is cut off would not know of it. |
| Check commands by the newest key that a server knows | Mates hear at different times, so they would disagree about a block. |
| Take both keys for a while | The old key may be a thief's, and a client has to sign again anyway. |

Reading is no input of any block, so it goes by the newest edition, and ends sooner.

## An expelled agency's entities

The plain way is to rewrite each one's agency in the adopting block. That is an event for each, up to 320,000 in one tick, and misses those that are crossing.
It also hands the heir whatever the liar has hoarded, against the heir's own quotas, and two entities for any key that both had used.

So nothing is rewritten. The expelled agency stays listed, with its own quotas and keys, and the one check of who may command an entity also lets its heir through.

## Signatures without files

The council's log could hold each signature. But then any one agency could fill the log, and the log is kept for ever.
A draft needs no order and no agreement, only a place where the others will look. So the council's servers keep a few for each agency, in memory, and readers check them.

A roster changes by f seats at a time, so to move a region takes four amendments at f = 1. Each names the hash of the one before, which is known in advance. So all four are signed at once.

## What went wrong on the way

- The verifier remembered a checked signature by its signer's id. A seal by the old key would then have passed under the new one. It now also goes by the edition that gave the key.
- Neighbours adopt at different ticks, so an entity can arrive where its agency does not exist yet. It is refused, and tries again.
- A mate may honestly pass on commands under a key that we have already dropped, or do not take yet. That is no longer held against it.

## What was measured

Only on a crowded machine, with a debug build, and once each. Neither scenario has been timed at its full size.

| 12 servers and 12 regions, at a round trip of 30 ms | done after, in s | longest stall, in ms |
| --- | --- | --- |
| `relief.toml` with a hundredth of its entities: replace | 2.0 | 82 |
| expel | 3.1 | 72 |
| rekey | 0.5 | 68 |
| `reinforcements.toml` likewise, with a tenth of its stampede: admit | 2.3 | 199 |
| move | 13.6 | 534 |

Another run of the move alone had four failed rounds, as many as it has steps. The cause was not traced.

830 seeds of the simulator found [M500](bugs/M500-a-claim-outlived-its-allowance.md) and [M501](bugs/M501-a-new-key-waits-for-a-newcomer.md). Two runs of the witness, with 45 amendments, broke no promise.

## The manual, followed once

Four agencies with two servers each ran 16 regions on real processes, each agency in its own folder. A script typed the manual's commands, and `yes` at each question.
It lent and recalled a truck, and made 15 amendments: quotas, a new key, a lost key, an admission, a replacement with a new key behind it, an expulsion, a relocation, a steward, a spare, a move, an address, and one signed as a file.
Each took effect, and both retired keys that were tried were turned away. A folder with only the first world file then audited the recording, 1,986 ticks, and every promise that it checks had held. The world had seven entities, and no faults but a late newcomer.

A command under a retired key ends with "too few servers answer to tell what time it is". Only the warnings before that name the cause.
