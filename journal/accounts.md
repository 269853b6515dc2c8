# Accounts in place of judging

## The problem

Judging leaders had bred 46 bugs, and seven were open: C23, L21, L39, L40, L51, L52 and G305. A replica blamed its leader by refusing a block. With f liars, one honest refusal then fails the round,
so every replica had to be right by itself, and needed an excuse for each delay that an honest leader can have. Each excuse served a liar too. `e413bbb5` has that design, and [its journal](judging-leaders.md) the reasons.

[The new rule](accounts.md) charges all lateness, and moves the lead without a failed round.

## What differs from the first plan

| the plan | what was built | why |
| --- | --- | --- |
| A leader goes when its account is a budget above the lowest | The budget is for one term. Totals only choose the heir. | On paper: a liar that is never named keeps the lowest account, so every honest seat is soon over budget for good. |
| Charge what is beyond the timetable and 20 ms | Charge the proposal beyond 17 ms, and the commit beyond the usual lag | From a round trip of 50 ms no leader keeps the timetable, so a calm world would hand over for ever. |
| Signed requests, passed on | Unsigned complaints, joined at f+1 and enforced at 2f+1 | No signature and no sync. |
| No probes; wait 30 ms and a round trip, and more after failures | The wait before a failed round keeps its probes and allowances | Without them a sudden delay fails honest leaders' rounds. They now shelter nobody, since the account takes no notice of them. |
| The cheapest voting seat is the heir | It must also be near and prompt | See below. |

## What went wrong on the way

- **The lead went to the distant mate,** whose early block the others then refused. The worst lag rose from 307 to 2,189 ms. Near seats now come first, and a leader's distance is allowed for.
- **The lead went to a liar that never votes,** because its seal was in the certificates that it showed. Only precommits that came by themselves count as prompt, and a seat that has stopped voting comes last.
- **A distant seat is still named once the near ones have cost far more,** and then lost its round. An heir's distance is now waited for.
- **A block of 40 ticks was no longer refused,** and held its region for 2 s. One that runs ahead of the clock counts as not having come.
- **An heir that waited for the polka** was guessed to be the cause of a longer lag, and was not. It waits only after a leader that has failed a round, which could use its early proposal to make it lose its own.
- **A restarted server refused an adoption for which its mates had waited long enough,** and the lead came back to them again and again. It now stops waiting once f+1 have prevoted that block.
- **A restarted replica can no longer tell from its election that it has not proposed.** So after a whole group restarts, up to four more rounds fail, at once. That is the likely cause of most of the rise below, and was not separated.

## Figures

### A stampede with three lying leaders

`field-stampede.toml`, 19 s, in turn on 32 cores, with both votes. All audits passed. The host was disturbed: the last column is how long the machine waited for its cores.
The liars ignore complaints. Times are in ms. Transfer is handoff plus 50.

| | slow leader: replaced, stall | censor: replaced, stall | forger: replaced, stall | stampede's handoff | bystanders' p99 | changes, failed rounds | waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| judging, `5d6544cf` | 2,278, 347 | 519, 268 | 481, 396 | 248/530 | 336 | 4, 4 | 24 |
| | 1,191, 351 | 637, 297 | 350, 216 | 208/592 | 363 | 3, 3 | 40 |
| | 813, 222 | 513, 276 | 260, 137 | 161/463 | 271 | 3, 3 | 3 |
| accounts | 1,037, 366 | 713, 311 | 98, 235 | 249/636 | 401 | 10, 3 | 62 |
| | 874, 187 | 608, 315 | 288, 167 | 189/508 | 260 | 4, 3 | 17 |
| | 815, 169 | 716, 376 | 297, 162 | 179/616 | 376 | 5, 3 | 7 |

The slow leader goes as soon or sooner. **The censor goes about two blocks later,** since it is first asked to hand over, and it makes the worst second under both rules. Neither meets the bound of 220.

On real servers a calm world is not quite still: `field.toml` had one change of leader in eight runs, and a run of `field-f2.toml` had nine. Their causes were not traced.

### In made-up time

The worst lag of any tick, in ms, from `lab/drill/tests/leaders`. Servers are 30 ms apart.

| case | `89dbdb8d` | accounts |
| --- | --- | --- |
| a silent leader | 78 | 78 |
| a leader that is 40 ms late and clings | 42 | 65 |
| a liar that seems distant, and a slow link (L39) | 1,322 | 347 |
| the same at 700 ms | 2,132 | 347 |
| two liars leave the quorum to a distant mate (L21) | 495 | 277 |
| one liar does | 277 | 277, with 13 handovers in 20 s |
| many short lists for the leader alone, f = 2 | 868 | 188 |
| starved servers, in ticks: median, worst | 16, 39 | 16, 38, with 19 handovers in 85 s |

A search of delays found a region behind for at most 64 ticks of a term, where the old rule allowed 110 and one plot got 136.
The bound was first stated with three heights, and a longer search broke it: with one vote, a height can still be held up after a replica has precommitted.
In 400 seeds, from 0 and from 10,000,000,000, both rules passed all. Judging changed leaders 5,626 times. Accounts had 1,724 handovers and 9,235 heights with a failed round.

**Accounts are kept:** they close seven bugs, and cost a censor's or a slightly slow leader's region two blocks more.

## Promise 62

It read: "An honest leader with a sound link is never deposed." [L39](bugs/L39-a-slow-leader-kept-in-its-seat.md) shows two groups that look alike to a quorum. In one the leader must fall by promise 61, and in the other it must stay by 62.
So it now reads: "In a calm world the lead does not move. Moving it from an honest leader fails no round, and delays no tick by more than one tick."

## Restated tests

Each keeps its faults, load and seed unless its line says otherwise. **Looser** marks what the new rule cannot meet. Names are the old ones, shortened.

### They counted changes of an honest leader

Each now allows no failed round, and no more lag than `89dbdb8d` has in the same test.

| test | bound, ms | note |
| --- | --- | --- |
| `no_leader_is_deposed_when_every_link_becomes_slow` | 207, 516, 2,926, 1,711 | The last was 1,709. |
| `long_lists_…_do_not_use_up_its_loan` | 273, 160, 1,132, 476 | The first two are 1 ms more, for the one vote's later proposal. |
| `long_lists_for_several_regions_at_once` | 784 | |
| `an_honest_leader_is_no_censor_while_long_lists_are_forwarded` | 25 | It also allows no verdict of censorship. |
| `many_short_lists_…_do_not_depose_it` | 232, 868 | |
| `a_mate_that_has_lagged_for_reasons_of_its_own` | 273 | Likewise 1 ms more. |
| `a_liar_…_by_leaving_the_quorum_to_a_distant_mate`, and two liars | 277 | Two liars was an expected failure. |
| `two_liars_…_by_telling_it_alone_that_they_are_distant` | 75 | It was an expected failure. |
| `a_liar_cannot_end_the_round_before_the_vote_of_a_distant_mate` | 307, 261, 277, 243 | The liar's complaints get through too. **Looser:** the last was 236, and is 243 with one vote. |
| `a_liar_cannot_renew_a_refusal_with_long_lists` | 1,060 | Here and in `a_liar_that_pretends_to_refuse`, the liar also complains, and the proof that the slow link does harm is 5 ticks, not 11. |
| `a_liar_…_by_making_the_round_trips_of_its_mates_differ` | 548 | **Looser:** it was 336. The liar's commands go to one mate alone, which now comes to lead, so that the others must ask. With those given to its leader, `89dbdb8d` has 529. |
| `a_liar_…_wherever_its_mates_are` | 796 | **Looser** for the same reason: it was 542, and 858 with the commands given to the leader. |
| `a_distant_leader_whose_clock_is_slightly_slow` | | **Looser:** no failed round, and one handover at most. With one vote a clock that is 35 ms slow makes its blocks late. |
| `starved_groups_keep_their_leaders` | 16 and 39 ticks | The median and the worst. |
| `one_liars_refusal_does_not_end_the_round` (two) | | No failed round, and every due tick is committed at the end. |
| the simulator's check of leaders | | A calm still allows no change. **Looser** in a siege: an honest leader may hand over, but may not lose the lead in a later round. It has no new bound on lag. |

### They expected a refusal

| test | now |
| --- | --- |
| `fairness.rs` (all that use `Follower`, and three more), and `mempool.rs`'s `judge` | "Refused" is "complained of", at the same block. "Not blamed" is "prevoted, with no complaint". In `…_by_a_faster_rival_schedule` and `…_until_what_was_passed_on_has_had_time` the block is also late, so it is "prevoted, with no verdict of censorship". A leader that withholds its echo gets 2 blocks, not 16. |
| `loans.rs`, now `falling_behind.rs`; `tenure.rs` (two); `a_slow_leader_is_refused_though_our_server_pauses` | Two played mates join the replica's complaints, and the refusal is demanded as before. Stricter: a mate's slow disk excuses nothing, and the pausing replica has 4 blocks, not 130. |
| `a_leader_that_is_always_a_little_late`; `…_answers_at_once_but_leaves_out_ticks` | **Looser:** replaced within 7 blocks, not 3 and 1. The second also demands that the region has caught up. |
| `…_committed_only_in_a_later_round` and `a_leader_that_lost_the_last_height` | One test, with both orders. A complaint at once. **Looser:** the refusal comes two heights later. |
| `a_short_list_that_only_the_leader_has`; `…_holds_back_its_own_list_and_its_echo`; `a_leader_that_claims_large_inputs` | A complaint at 160 ms, whoever's list it is. **Looser** for its own, which was refused at 45 or 60 ms. Stricter for another's, which had 750. |
| `a_block_that_a_mate_passes_on` and `a_block_whose_outline_was_asked` | Every case is prevoted and complained of. Some were refused, and the others not blamed. |
| `a_leader_answers_for_a_block_that_came_after_we_had_given_up` | It shows in the budget that is left, and no longer in the wait. `…_soon_works_off_its_debt` checks that too. `…_works_off_its_debt_faster` is only renamed. |
| `prevotes_ahead.rs`: an unfair block, a refused block, a block that leaves an input out | A complaint, in place of refusing or not prevoting the next. |
| `an_outline_that_is_sent_before_its_proposal` | **Other faults:** a late block no longer causes a probe, so the block's time shows in whether it is owed a forwarded list. The delays are the same. |
| `…_for_another_seats_proposal`; `a_header_that_is_false_in_any_one_field` | Naming another seat in round 0 is now allowed. The first loses that case, and the second names a seat that does not exist. `handovers.rs` has the names that are refused. |
| `a_punctual_leader_that_takes_none_of_an_agencys_commands` | Stricter: 8 ticks with or without echoes. It falls for clinging, and not for lateness. |
| `f_agencies_cannot_shelter_a_censor` | **Looser:** 4 ticks, not 2, with flooders or none. |
| `measured.rs`'s four of a late leader among overloaded mates | Any change of leader would now pass them. So the liar clings, and must lead in under 50 ticks of 200. The one that pinned 60, 140 and 330 ms demands that of 20 and 330. |

### Others

| test | now |
| --- | --- |
| `clinging.rs`, `censoring.rs`, `searching.rs`, two late leaders in `undermining.rs`, two censors in `measured.rs` | The liar ignores complaints, or names its accomplice. |
| `searching.rs` | The bound is 70 ticks (102 at f = 2) and a 25th of the term, not 110 and a 12th. The test for twice the bound is merged into the one for the bound. Upsets also come in the first ticks, and the leader must fall, where the delays had to do harm: they no longer do. |
| `a_starved_group_still_replaces_a_leader`; `patience_ends_with_the_overload` | They starve whoever leads by then, and not seat 0. |
| `a_restarted_replica_that_is_elected_leads_at_once` | It leads in neither case. So `a_leader_that_catches_up_as_fast_as_blocks_allow` ends two ticks later, and counts handovers. **Looser.** |

Five planted bugs went with their rules: the excuse for claimed sizes, a replica's own lag, two of refusals that renew themselves, and the time of a full block.

## The rules at format 10

Nobody can tell a slow leader from a slow network. So Baton does not try: it makes a change of leader cheap, and excuses no delay.

> **Each height is charged to its leader for how late it was. A leader that is over budget hands over.**

Only progress depends on this page. Paths begin in [`crates/`](../crates), and figures are for a round trip of 30 ms.

### Accounts

Each server keeps its own (`group/src/accounts.rs`). A height costs the greatest of these:

| what | costs |
| --- | --- |
| its proposal came later than *expected* | the time beyond 10 ms and a quarter of a round trip |
| its first tick was committed later than the *usual lag* | the time beyond that |
| it leaves out a forwarded input that the leader has not acknowledged | 50 ms |
| it leaves out one that the leader has had, is unfair, or its round 0 failed | the whole budget |

- A proposal is **expected** one hop after the leader could have sent it.
- The **usual lag** is what distance alone explains: 108 ms, or 278 ms at a round trip of 70. A tick counts from the start of the leader's term at the earliest, and from 0.36 s after the clock has been changed.
- Lateness is charged once for each 50 ms that the block's ticks span. A punctual height takes 2 ms off.
- The **budget** is 60 ms (twice `leader_credit_ms`), plus twenty times the median cost of the last 32 heights. So if every leader is late, each lasts about twenty heights. It cannot grow within a term.

### Handing over

1. A server whose leader is over budget sends its mates a **complaint**, and goes on voting. A complaint counts for 20 s.
2. Whoever hears f+1 mates complain joins them. Liars alone are too few.
3. With f+1 complaints the leader names an **heir** in its next block's header. The heir proposes on top of that block, so no round fails.
4. With 2f+1, a server refuses any block from two heights later on that names no heir. The round then fails, and [the next seat](accounts.md#when-a-round-fails) leads.

The heir is the seat that has cost least in all, among those with a clean record that are near and whose precommits made the last quorum (`group/src/tenure.rs`).
So the lead avoids a seat that is distant, starved or on a slow disk. A failed round adds 10 s to its proposer's total, so a liar that has clung to the lead
is not named again until honest seats have cost as much. A block is refused if it names a proven liar, or one of the f-1 leaders before. A new block of a later round must name its own proposer, unless it ends at a pause:
a leader's block may reach past a pause that it had yet to hear of, and the block that takes its place names it again.

A leader hands over unasked if an amendment takes its seat in only some of its chain's regions, since the newcomer would be late with its first block.

> **The bound.** Whatever a leader and its accomplices do, in any time T of its term most honest replicas are further behind than the usual lag for at most
> **its budget, T/25, and the four heights** that it takes to be rid of it. Those can take 0.85 s each, or 1.55 s at f = 2.

`lab/drill/tests/leaders/searching.rs` searches the delays that liars can give each kind of message to each mate, and holds every plot to that. Under overload the budget and
the wait for each height are longer, so a liar then costs about as much as one honest seat does.

> **In a calm world the lead does not move. Moving it from an honest leader fails no round, and delays no tick by more than one tick.**

A leader that is silent for longer than the wait below has failed, whatever the reason. The price of the rule is handovers: about one for each twenty heights while a crew
is overloaded, or while liars leave its quorum to a distant mate. An attacker can bring one about with a long list, and its own server may then be named.

### When a round fails

A failed round is dear, so this wait allows for whatever slowness the mates share (`group/src/watch.rs`, `group/src/consensus/judging.rs`). The leader is charged all the same.

**What is measured.** Heartbeats give the *round trip* to the group, and the *delay* that queues add to it (`group/src/peers.rs`). They are too few to show a sudden change, so a replica
that finds its leader overdue also sends a *probe*, which each mate echoes from behind its inputs (`group/src/probes.rs`). Each measure is that of the mate that completes a quorum.
So f liars cannot raise it, nor bring it below what some honest mate shows.

**The wait.** After a block is expected it gets an *allowance* of 10 ms, a quarter of the round trip, twice the delay, and twice the time by which probes are overdue. Then it gets a *credit*
of 30 ms, a probe's round trip or eight delays, whichever is most. So no deadline comes while a quorum's echoes are missing.

- A replica that lacks inputs adds a round trip, and a second for every 2 MB that the leader's link must carry if all its mates lack them. Missing commands count as 512 KB, or 384 KB from f = 3 on,
  since their agency can fill that link from other regions. That comes to 0.8 s, 1.5 s at f = 2, and 0.58 f seconds from f = 3 on.
- An heir that is further off than most mates gets the difference instead, up to that much.
- A server is silent while it builds a block. If our own took over 0.3 s and its round failed, each later proposer at that height may be silent and late for twice as long: up to 2 s in round 1, and double that in each round after.
  No other block counts, so a liar cannot bring this about.
- Our own pause starts the wait afresh, up to five times in a round. So does a restart, or being a second behind, with half a second more.
- In the first f rounds, queues and our pauses excuse a missing proposal for only 0.6 s, once a quorum and the proposer have echoed two probes in turn. If it withholds its echo, that is awaited for 0.6 s after the quorum's.
  It also gets the time for which its heartbeats say that its own votes are held up, and from 1.2 s on the whole wait.
- If we have missed the proposal, any mate that has it sends it with its echo.
- A block that was built by the clock's previous schedule is waited for as long as 40 ticks last in real time. Any other that runs ahead of the clock is refused.
- Each leader that fails within 2 s of another doubles the credit, up to five times. It halves again every 2 s.
- Nobody waits for an input that an earlier block has held, nor for a leader that has been caught in a forgery.

**Unequal distances.** A leader proposes a round trip ahead, or half of one in a group of four. But a distant mate's is longer, and a liar can lengthen anybody's to that by being slow to it.
So a replica whose mates are not all equally far tells them its round trip (`group/src/distances.rs`). Round trips within an eighth of each other count as equal.

- A replica proposes and prevotes for the longest round trip that f+1 mates have, if that is longer than its own. One of those is honest.
- It expects a leader to plan only for the leader's own round trip, and for what 2f+1 of the leader's mates have. If the leader is honest, f+1 honest ones have told it that. If it lies, the other liars are too few to bring that below an honest member's.
- It lets a leader plan for as much as f of the leader's mates have, which for the same reason is no more than an honest member's.
- In round 0 it waits for votes as long as the furthest mate needs, leaving out the leader and f-1 others. Otherwise a liar's vote for no block would end the round before that mate's could come.
  This and the wait for a mate that is still getting commands add 0.8 s at most to a height (1.5 s at f = 2).

**The next seat.** The seats follow each other in a circle of more than f, so liars that let their rounds fail soon pass the lead to an honest one (`group/src/succession.rs`).
A round in which 2f+1 have prevoted for no block ends there, without waiting for precommits. The next seat does not wait even for that: it proposes as it gives up, so its block
arrives with the votes that end round 0. It never gets further ahead than that one round, so the votes that it repeats still let its mates follow.
In a leader's first 10 s, the 2f-1 seats that led before it lose their rounds of the first lap, while another seat with a clean record could lead. So none gets the lead straight back by making its heir fail, and liars have at most 1, 4 or 8 terms in a row at f = 1, 2 or 3.
A proven liar's round is given up at once, while some seat with a clean record could lead. A seat that has itself just failed does not count, for 10 s, so it is not waited for twice.
No seat counts for 10 s once a proven liar has ended two heights within 20 s, each after a whole lap had failed.
A replica with a clean record counts itself, so a server that has lied is shown the proof with the heartbeats.

### Censorship

When a block leaves out an input that has had time to reach the leader, the replica forwards it to the group, and then probes. The leader's echo is its receipt.
A block that comes more than an allowance after that, and has room for the input but leaves it out, costs the whole budget (`group/src/mempool/wait.rs`).
A block is **unfair**, and refused at once, if it repeats commands, exceeds an agency's share, or gives a region fewer ticks than its siblings though it has room.

1. **A censor cannot choose when it is judged.** A block counts as arriving no sooner than an honest leader could have built it, and not before the previous height began.
2. **Every honest replica that votes gets the input.** And f agencies cannot use up the rate at which a replica forwards another's.
3. **It gains nothing by withholding its echo.** It is charged from a quorum's echoes on.
4. **It has no other excuse.** Each agency has its own share of a block, and the leader keeps room for what each mate forwards (`group/src/mempool/room.rs`).

So the input waits for about five blocks. An agency can also give commands to an honest leader alone, so that mates must ask for them. The leader then sends that agency's short lists with its
proposals, and its [long lists rest](rate-limits.md#honest-messages-are-not-dropped).

[`limits.md`](../docs/limits.md) has what a leader can do within its budget, and [the journal](accounts.md) the design that lost.
