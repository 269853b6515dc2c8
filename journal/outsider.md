# The independent check

The audit and the drill were written alongside the servers, and could share their misreadings.
`outsider/` was written from the documents and the public interfaces alone. Its README lists the promises.

## Decisions

**Which chain is the truth?** One follower's stream would not show a block that the servers later
forgot. So the final history is whatever a new client's head descends from, after the last fault, and
every acknowledgement and every other certified header is held against that.

**"It does not vote" cannot be seen in certificates**, since a forgetful server mostly votes as it would
have anyway. So the check arranges for its vote to matter: it loses its disk while f of its mates stay
stopped. It then hears from exactly the 2f that it needs to start, and any new tick would convict it.

**Two worlds.** Killing, pausing and harming disks is done to plain `baton serve` by the checker itself,
which then knows the order of things and can wait for a rejoin before it takes the next disk. Lies, splits
and power loss need the drill's servers and go by the clock, so that world loses no disks: it could not
be sure of staying within f.

**Silence proves nothing by itself.** The transport will not even start with a stranger's key, and a
world file doctored to admit one is turned away for its id. So the stranger has its own TLS client, and
a knock counts only if the same knock with a member's key is answered.

## What it found

Seeds 1 to 8 (3 and 6 with f = 2), with 45 to 130 s of faults each, on a machine whose load average was
near 100 on 32 cores. Between them: 83 million entity-ticks, 277,820 handoffs, 602,153 acknowledged
commands (53,504 within 2 s before a blackout), 186 first answers from lost disks, and 53 spells in
which only a forgetful server's vote was missing.

One promise broke, in every seed. **The gateway answered 404 `not_found` for live entities** while servers were
down, cut off or starting: 142 of 1,188 searches. Its document has 404 for "no such entity", and 503 for
a region that cannot be reached. All else held.

## Where the check itself was wrong

- Its replayed commands were valid from tick 0, and were rejected as `UnknownEntity`. `docs/region.md` does
  say that an entity must be born before `valid_from`. They now start at tick 1; the judge is unchanged.
- It took any answer to a command that none of its clients had sent for a forgery, and the `flood` lie
  gave thousands, from the flooding agency. That liar evidently holds its agency's key as well as its
  servers', which no document said. Such an answer is now allowed only for an agency that was told to flood,
  within 100 ticks of its lie, and only if the command had no effect.

Both changes were reviewed by someone who had written neither.

- **From tick 1: as strict.** The old commands broke a documented rule. Only those sent before tick 1 differ, and they can
  now apply, so there is more for a replay to break.
- **The flood: it was too wide.** It excused an agency during any of the four lies that an agency tells, and f-1 agencies during
  the leaders' lies, though only the flood signs commands of its own. It is now the flood alone. The 100 ticks are the life of
  a signed list, an effect is still a breach, and so is an answer to any of the forger's commands.
  That mend (`37908be`) was read by another in turn, and is **stricter**: it only shortens the list of those excused. The one other lie
  that signs commands, `forge`, names another agency, so none of its commands may be answered.

## The last check

By someone who had written none of Baton, nor of this check, in a fresh clone.

**The documents.** `make demo` and the README's example ran as written. So did joining, and `operating.md`'s rolling restart,
replaced disk, lost quorum, two lost disks with `trust-disk`, and the recording of proof, on four servers with an empty map.
What needs root or systemd was not run, nor a full disk or a frozen border, which have tests of their own.

**The promises, listed afresh** from the README, `promises.md`, `limits.md` and `gateway.md`. All six, and those about commands
and restarts, are checked. These were neither checked nor said to be unchecked, and are now in the README's second table: the halt
after more than f lost disks; SIGTERM, health and metrics; a watch across a restart of its gateway; that liars cannot inflate
a status; the five minutes of an `unknown` command; the gateway's limits, and its refusal of other sites.

**Three changes to tests, reviewed.**

- **An unknown agency has no quota (`af28b07`): as strict.** Nothing differs for an agency that exists. An entity of any other
  is now a breach when it arrives, where the judge used to panic. Its refusal as `Full` would pass, but it can only have got such
  an agency by an earlier breach.
- **The colluders of a fork include the leader (`afa6428`): as strict.** They are still f+1, and every assertion is as it was.
  If servers 0 and 1 ever stop being that region's leader and its mate, there is no fork and the test fails.
- **The simulator excuses `Inconsistent` for the doomed region (`b872288`): right, but too wide.** Seed 1025032, replayed at
  `afa6428` with the excuse, does fork after the client has said so. But the excuse held even if no fork ever came, and so would
  have hidden a client's false alarm. Since `4761f8e` such a run fails; `simulator.md` has the review of that.

**The runs**, each with 45 s of faults. Seed 28 was `make outsider`; the rest used a release build. Every third seed has f = 2.

| commit | seeds | result |
| --- | --- | --- |
| `67463ae` | 21, 22, 23, 24 | all 41 promises held |
| `3ec4c02` | 25, 26, 27 | all held |
| `f9d70fb` | 28 | **failed**: C4, in 1 of 16,989 cases. All 19 doctorings of its record were caught |
| `f00a1a9` | 29 | **failed**: C2, in 9 of 47,455 cases |
| `f00a1a9` | 30, 31 | all held |

- **Seed 28: the judge was wrong.** A boarding was rejected as `Impossible`. Commands come before wakes, and the vehicle had just
  gone past the region's corner, to 100.45 m from the person. The judge moved it back inside, to 98.75 m. The region and the audit
  both measure to where it is. With the judge doing so too, the same record passes and every doctoring is still caught.
- **Seed 29: the client gave the wrong reason for a failure.** Nine commands were rejected as `Impossible`, which raises the mark.
  Their entities crossed, and resent copies were rejected as `Replayed` in the next region. The client keeps whichever
  rejection it reads first, and reported `Replayed`. None of the nine took effect, and none was overtaken.

Neither was mended at `f00a1a9`. A trial build of it, whose client keeps the rejection of the earliest tick, passed seeds 33 and 34.
Seed 32 **failed** as 28 had (100.82 m, against the judge's 99.80), and likewise passes once the judge measures to where the vehicle is.

The client's mend is `3224cc9`, and the judge's `0b7baf5`. The judge's was read by someone other than its author, and is as strict: it is the same test, with the vehicle where it really is.
`region.md` has a `Free` entity inside its region only after the wakes. One distance judges both a rejection and a boarding, so whatever it now allows of the one, it forbids of the other.

## Once more, and stricter

By someone who had written none of Baton, nor of this check. The source was read only to find the cause of a breach.

**Listed afresh**, before reading the check, from the design, the README, `docs/` and `proto/`:

- P1 to P6 and H1 to H6. Snapshots are exact under any filter. Ticks are kept for `keep_ticks`, and none is voted on before it is due.
- Whatever is due wakes. The held are released oldest first, and can be commanded. Each answer is the first line of `region.md` that fits.
- Commands apply once and in order, and fail only for good. The gateway's acknowledgement is a certificate, and so are a find's handoffs.
- A watch's table is whole, keeps its velocities, names what is stale, never loses one who crosses, and resumes on any gateway.
- Servers catch up before they answer, rejoin after losing a disk, and need no operator. More than f lost disks halt a group,
  and trusting one of f+1 loses nothing. Liars lose the lead, cannot inflate a status, and cannot frame anyone. Strangers get nothing.
- A recorder outlasts outages, and its audit and export agree with what clients saw.

**What the check lacked.** All of this is now in it, with eleven more doctorings.

| | |
| --- | --- |
| checks that could not fail | The gateway's certificate: only bulk commands were sent, whose answers have none. A watch's places: compared only in the tick that sent them, so a missed turn passed. Any `Trimmed` or `NotFound` from a read. Any "try again". A read or a commit beyond the final history was skipped. A gateway that never answered again passed |
| not checked | Events that are left out: a turn, a retry, the release of the held. P5 across a split. Any progress while a lie lasts. Voting again after a power loss. Early ticks. Filters, GeoJSON, status, recordings |
| faults never drawn | Lies with lost disks, kills, pauses or delay. Two lies at once, or one of over 5 s. Mishaps that overlap. An absence longer than `keep_ticks`. A kill while starting or rejoining. f+1 lost disks. SIGTERM. A gateway's restart. A checkpoint of two chunks |

**The runs**, each with `--duration 45`, on eight or ten shared cores of a machine whose load average was 30 to 115 on 32.
The check grew meanwhile: seeds 101 to 113 had drafts of `73b35e1`. Every third seed has f = 2.

| servers at | seeds | result |
| --- | --- | --- |
| `c6a57eb`, and the old check | 100 | all 41 promises held |
| `c6a57eb` | 101, 102 | **failed**: R3 and G3 |
| with the export mended, and half of the watch | 103, 107, 109 | all 53 held |
| | 105, 106, 108, 110, 112, 113 | **failed**: G3. Seed 106 also showed a mistake of the judge's |
| | 111 | **failed**: L3, in 800 of 7,058 cases, and G3 |
| | 104 | void: the shell that started it ended, and hung up on a paused server. It does the same to a paused `sleep` |
| `1a21f74`, with both mended | 114 to 120 | void: the machine's disk was full |
| | 121 | **failed**: P5, five reads were told `Trimmed` too soon |
| | 122, 123, 124 | all held |
| `5c8001a` | 1 (the test), 130 to 137 | all held, and all 30 doctorings of seed 1 were caught |
| `5374efd` | 142 to 148 | all held |

The export, the watch and the trimming are in [`bugs.md`](bugs.md). No entity was duplicated or lost, and no acknowledged command.

**Seed 111 was most likely short of CPU**, and stands as a failure. Two agencies lied at f = 2, one with a flood, beside another whole run on
the same eight cores. Every region fell 3 to 15 s behind at once, and the commanders' own threads managed only 60% of their turns. It healed when the lies
ended. To tell the cause, the same faults were played once alone, on ten cores that others kept busy: no region was over 1.6 s behind, and L3 held.
`limits.md` says that a flood slows a server that is short of CPU. Neither the bound nor the flood was changed. A run now says how long its threads waited for a core.

**Three changes to the judge came after a failure.** Their second reading is below.

- **Seed 106.** A rider that was crossing to a stale region was excused only if its vehicle's row was too. It now goes by the rider's own `to`, which is
  also checked. That record passes this check, and still fails G3.
- **With the watch's mend.** A row may be out of date while some region is stale, if its entity has gone on to a stale or unwatched region. The gateway cannot
  know which. The old check excused every entity of a stale region, and every ghost while any region was stale.
- **Seed 121.** Ticks could be gone early if 2f+1 of a group had just lost their disks. That was looser than before, so it was taken out again, and the servers were mended.

## After the last fixes

By someone who had written none of Baton, nor of this check. P1 to P6, H1 to H6, and what `promises.md` says of commands and restarts
each have a check against the clients' record. What has none, such as more than f colluders, is in the README's second table.

**Changes to tests, read again.** The drafts that failed were never committed, so the judge was held against `c6a57eb`.

- **Seed 106, and the watch's mend: stricter.** Whoever is owned by a region that is not stale must have a true row, as before, and no excuse reaches that.
  The excuses cover only the other rows, and only while some region is stale, when the old judge did not look at them at all. They are wider than the drafts',
  and in the watch of an area, cover one that the gateway saw leave. Two doctorings, moved for one trial to updates with a stale region, were both caught.
- **The watch's reader was less strict, and is mended (`af97dab`).** Since `73b35e1` it dropped a last line of `unavailable` from either gateway,
  which used to be a breach. Only the second is ever asked to stop, so only it may now say so.
- **`cc113c3` undoes all the loosening of `5c8001a`.** Both conditions are as they were. What remains is a doctoring, and the region's name in the record.
- **`fe9f3cb` is stricter.** It adds one assertion and steers no seed. A long sweep still passes a seed whose only crossing was forced, which it failed before `00f7de6`.
- **`5374efd` is easier only where one agency's budget was the limit.** The commands, their times and the bounds are the same. Up to 10,000 commands a second there is one lane,
  so nothing changes for small.toml, blackout.toml, the tests or this check. At 20,000, two agencies' budgets carry twelve agencies' commands, where one did, which is still harder than life.
  The whole exercise may gain, and its figures from before and after should not be compared. One run each at `af97dab`, with and without the change, in a debug build on a busy machine:

| | exit code | bounds missed | p99 handoff, ms | p99 command, ms |
| --- | --- | --- | --- | --- |
| rogue-agency.toml, without and with | 0, 0 | none | 63, 61 | 80, 79 |
| stampede.toml, without and with | 0, 0 | one each: a bystander's p99 lag of 82 and 56 ms, against 50 | 194, 218 | 84, 283 |

**The runs**, each `make outsider DURATION=45` on eight cores, two at a time. None was repeated, and none left out. Every third seed has f = 2.

| servers at | seeds | result |
| --- | --- | --- |
| `ae8a1e2`, with the check of `af97dab` | 190, 191, 200 to 211 | all 53 promises held, and all 30 doctorings of seed 200 were caught |
| `ba050af`, the last code | 212 to 229 | all 53 held, and all 30 doctorings of seed 218 were caught |

## P7, quotas, invitations, stalls and tokens

By someone who had written none of Baton, nor of this check. The documents were listed afresh, and seven promises had no check here:
the four lines of P7, boarding by invitation, the status of a stalled region, and the gateway's tokens. Each now has one, with nine doctorings.
A client's wrong clock and P7's shares are checked only elsewhere, and the README says where.

**A fourth world**, because `bloat` leaves entities behind that would change the other worlds' load. It starts when `drilled` ends, so that there are
never more than three at once. The judge excuses an entity that stands still only in a tick in which its agency is `Throttled`, and only an attacker may be.

| seed | result |
| --- | --- |
| 301 | **failed**: G3, in 448 of 4,757 cases. A watch kept moving entities that a quota had stopped: see [`bugs.md`](bugs.md) |
| 302, with the gateway mended | all 60 held, and all 39 doctorings were caught |
| 303 | **void**: making the disks took 5.6 s at a load average of 100, and the drill refuses a world whose warm-up is over |
| 1 (the test), 306, and 301 with the gateway mended | all held. The test took 161 s on a busy machine, where it had taken 113 to 137 s |
| 303, made earlier | **failed**: P5, once. Under `bloat` a GeoJSON reply passed 10 MiB, which the check's own HTTP client would not read. It now reads and judges a reply of any size |
| 304, on servers changed so that they never pass a liar over | caught: a proven liar led in 1,027 blocks, and nothing else broke |
| 307, 309 and 303 at `1a7ba05`, after the last fixes | all 60 held |

- **Seed 301 also showed that `wedge` and `grind` had done nothing.** The attacker was the agency whose client forges twice a second, so servers ignored its
  clients, and its liars with them. Nobody forges in that world now, and an attack that did nothing is a failure. In `besieged` the same can still
  disarm a lie when that agency is drawn as the rogue, and the run then says "no chance to".
- **After seed 303** a world is made 6 s earlier. Its servers and clients still start at most 2 s before it, and no limit or fault has changed.

**Two changes to tests, reviewed.**

- **Drills build `baton` first (`ef08e29`): as strict.** The same program is run with the same times and assertions. The failed runs were refused before any fault.
- **Colluders agree on a block (`56a3dd8`): as strict.** The drill still demands the fork, its signers' names and a severed border. With at most f liars in a group,
  and in the simulator, the lie is as it was. More than f now lie for 5.5 s of the drill's 6, and no drill has them begin in the middle of a height, where they do not fork.

## An honest agency can be throttled

One run reported that an agency which had attacked nobody was throttled "with budget left", in three ticks. The judge had assumed that only an attack
comes near a budget. But the record shows 4,770 of that agency's commands answered in one region within 20 ticks, as a backlog drained after an outage,
and that does use up the default 768 KiB. The servers were right. The judge now keeps the most that each agency's answered commands can have cost, and
accepts a throttling only if that would empty its bucket. A new doctored record throttles a bystander that has spent little.

## Links, lending and the release ahead

By someone who had written none of Baton, nor of this check. The documents were listed afresh. The release ahead, the border's window and where a
crossing entity is shown already had checks. `4b32f04` adds four, each with a doctored record: "now" is never older than the gateway's own answers (G8), no command is `unknown`
while all regions keep up (G9), the refused ask only in turn, and they follow at once when a border opens. The load, the faults and the other checks are as they were.

Each run had `--duration 45`, in a debug build, at a load average of 10 to 100 on 32 cores. None was repeated or left out.

| servers at | seed | result |
| --- | --- | --- |
| `73536b0` | 2002 | all 64 held, and all 49 doctorings were caught |
| `f1893fe` | 2003, 2010 | all held |
| `d01ba49` | 2005, 2017 | **failed**: P7, a proven liar led, in 362 and 292 blocks. The other 63 held |
| `d01ba49` | 2007 | **failed**: D3, an attacker's server panicked. The other 63 held |
| `9605342` | 2005, 2017 | all held, with 7 and 8 cases of a liar's turn ([`proven-liars.md`](proven-liars.md)) |

- **A proven liar led.** Both clean seats of region 1 were paused for 0.8 s, one after the other. Proven liars then led for up to 9 s on end, though both were running again and the judge saw no lap fail.
  That fits the rule in `liveness.md` that a seat which has just failed does not count for 10 s. The rule and this check disagree, and the check was not changed.
- **The panic** was in the drill's liar, and not in `baton serve`: `lab/drill/src/lies/wire.rs` could not decode a frame that its own node had sent to a subscriber.
  By reading, the lie began between the node's handling of an event and its step, when a packed frame was already due. Orders now wait for the end of a step.
  Its test is `a_lie_that_is_ordered_in_the_middle_of_a_step_begins_after_it`.

**On links of finite size.** Eight servers and 98,060 entities, at 30 ms and 30 Mbit/s with syncs of 2 ms, had a stampede into a closure, throttles to 2 and 5 Mbit/s, two power
losses of all, a wipe, a split and four lies. Seed 2101 at `73536b0` and seed 2102 at `d01ba49` both exited with 0, and `baton audit` passed both recordings.

**Two earlier breaches of L3**, both with seed 1 on an overloaded machine, still stand as failures.

- **57 commands unanswered: starvation.** From 14 to 28 s all six regions stopped together, and the check's own threads waited for a core 62 to 96% of the time.
  The 57 had been sent just before. The siege ended at 33 s, and the storm then left three regions without a quorum until 75 s. Every command was answered in the end.
- **A `slow` liar kept the lead: not explained.** That record was not at hand. In seeds 2003 and 2017 the same lie lost the lead in 244 and 507 ms.

## The clock and amendments

By someone who had written none of Baton, nor of this check. The check itself was not changed. All runs were of debug builds, at a load average of 17 to 92 on 32 cores.

| servers at | seed | result, with `--duration 45` |
| --- | --- | --- |
| `214affa` | 2005, 2017 | all 64 held |
| `214affa` | 2007 | **failed**: G6. For the whole minute after the faults, a find with two handoffs timed out. The other 63 held |
| `8736b24`, with a trial mend of that | 2007 | all held |

**Why the find timed out.** `Client::handoffs` read all the kept blocks of each region on the path, oldest first, even for a handoff that was a second old. Since `c8c29ae` old blocks go
at the pace of downloads, so that took longer than this check's gateway waits, which is 1 s. The trial mend looks at the last 40 ticks first, and then four times as far each time. On one calm world
of 20,000 people, `baton where --handoffs 2` took 1.49 to 1.67 s without it and 0.19 to 0.49 s with it, three times each, by turns.

**The check's worlds are never paused or amended**, so the new promises were tried with a script, which is not kept. Six `baton serve` held six regions and 3,000 people. Nine clients of three gateways spawned and
commanded vehicles that circled a corner, while a watcher of each region, a recorder and an event list ran. A preloaded library kept the old bytes of every write until its sync, and a power cut put them back. It did not undo
renames or new files. Nobody lied, and f was 1. A run had 80,000 to 117,000 acknowledged commands, and these episodes in a drawn order:

| promise | how it was tried |
| --- | --- |
| a pause stops all at one tick, and loses nothing | with one server down, with all losing power just after it, and with all losing power before a planned one. Every region was at the named tick, and its snapshot had every acknowledged command |
| the last ticks are readable after all lose power | each region's last 80 were read again, and had to be the same bytes: at 1x and 3x, in a pause, and after a long outage |
| a long outage waits for the agencies | then `resume`; and from seed 3 on, `catch-up` |
| one agency cannot move the clock or amend | from seed 2 on, sent straight to the servers: its signature alone, twice, and under another's name. Two agencies' did work by the same path |
| a server is replaced, dead or alive | all lose power while the newcomer catches up. Once `baton status` exits with 0, one of the newcomer's mates is stopped, and the world must go on |
| a row of an event list plays once | from seed 2 on, 300 rows, with the player killed every 0.3 to 3 s |
| a step lets a lost disk rejoin | from seed 3 on. By hand, one tick was too few and two were enough, and the documents now say `step 20` |

| servers at | seed | result |
| --- | --- | --- |
| `214affa` | 1 | **failed**: both defects below, twice each |
| `214affa` | 2 | **failed** by the script's mistake: it found 300 more commands applied than were sent, and had not counted the event list's 300. It now takes those off |
| `214affa` | 3, 4 | **failed**: the second defect, once each |
| `8736b24` | 5 | all held |

- **`baton status` said that a restart was safe when it was not.** It counted a newcomer as voting before the region had adopted it, while the old roster, with its dead server, still decided.
  One more server was stopped on that word, and two regions stalled until it came back. Nothing was lost. Mended in `967db25`.
- **`baton amend submit` gave up** with "no server answers" in a power cut of half a second, though the amendment was enacted. Mended in the same commit.

**As a new user.** The director's guide ran as written. Replacing a server did not: step 3 copied a folder that only the submitting agency has. It now says how to fetch it.

**Once more, at `caebdde`**, which lacks the trial mend of the find. Two ran at a time, and the script's seed 6 beside them held.

| seed | result |
| --- | --- |
| 3002, 3004 | all 64 held |
| 3001 | **failed**: G9, in 1 of 7,750 cases |
| 3003 | **failed**: G6, as seed 2007 had. 43 finds in a row timed out |
| 3003, at `8736b24` with the trial mend | all held, on a quieter machine |

**Seed 3001: a command was `unknown` while every region kept up.** It then applied once, so the answer was true. Its entity had left region 3 for region 0, and the client had to search. Region 3 said `NotHere` at ticks 639, 643, 647, 651 and 671,
and region 0 applied it at 673. A sighting takes two of region 0's four servers. Server 2 had no power from tick 636 to 655, and the gateway's status had servers 1 and 3 as unreachable, though they ran.
Both had just lied, so most likely the client was shunning them, which lasts 5 s. After four misses it searches only every 20 ticks, and so not when server 2 came back. Nothing was changed, in the client or in the check.

**With the mend of the find,** which is `58d5a7d`, seed 3003 and the new seed 3005 held every promise. That run was by the mend's reviewer, and not by the independent checker.
