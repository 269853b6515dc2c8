# Runs of the outside checkers

Every run of the [witness](../lab/witness/README.md) and the [outsider](../lab/outsider/README.md) is logged here, the failed ones too.
The commit is that of the `baton` under test. Promises are numbered as in [the list](../lab/promises.md). Add new runs at the end.

The latest check had 20 runs of the witness and 5 of the outsider on `d861d64b`, with priority on eight cores of a busy machine. The witness's had 550 faults, 70,563 acknowledged commands, 2,458 calls given up and 24,425 densities. Nine and two more seeds then held on `d54666e5`.
23 held, one met the known issue O30, and one an error of the witness. None showed lost data or a wrong answer. Up to seed 141004, the liars were built at about `d01c5945`.
Few densities had some regions `loading` beside others, and none of those was from certified squares.

An earlier check had 20 runs of the witness on `2c51e85b`, all with gRPC, on a machine that had about three times as much work as cores. They had 959 faults and 184,114 acknowledged commands.
15 held, and five ended early by [one error of the witness](bugs/W1000-the-witness-waited-for-its-own-liar.md). With that mended, those five held. None showed lost data or a wrong answer.

The check of the one vote had 19 runs, 6 on `1754ce76` and 13 on `b42098a4`: 13 of the witness, all with gRPC, and 6 of the outsider, on eight cores that other work shared. The witness's had 604 faults and 83,477 acknowledged commands.
15 held. On the first commit a proven liar led once, and [commands were late](#the-late-commands-of-seed-18702) in one run. On the second, [wrong clocks put the world ahead](bugs/O70-clocks-set-back-put-the-world-ahead.md) in one, and one met an error of the witness. None showed lost data or a wrong answer.

The check before the one vote had 9 runs on `e413bbb5`: 6 of the witness and 3 of the outsider, on four cores, beside other work on the same disk. The witness's had 273 faults and 48,924 acknowledged commands.
8 held, though that commit still had O51, and one had no verdict. No run of the outsider had f = 2.

The first check of crews had 23 runs on four commits up to `c05d2169`: 19 of the witness and 4 of the outsider, on 4 to 12 cores, beside other work on the same disk. The witness's had 1,262 faults and 111,275 acknowledged commands.
20 held, among them all 7 on `c05d2169`, and one had no verdict. In one [a pause named too early a tick](bugs/O51-a-late-pause-names-a-tick-that-has-passed.md), and in one a command was held up. None showed lost data.
The programs of `a5463298` had the fix of O50 too.

The check before crews had 15 runs on `269953dc`: 11 of the witness and 4 of the outsider, on four cores, beside other work on the same disk. The witness's had 391 faults and 50,238 acknowledged commands.
12 held. [Both of the outsider's with f = 2](#the-outsider-with-f--2) failed by commands that were held up, and one of the witness's by a halt. None showed lost data or a wrong answer.

The check before it had 8 runs on `47069f53`: 6 of the witness and 2 of the outsider. All held, through 209 faults and 41,494 acknowledged commands in the witness's runs.

The one just before had 12 runs on `aeda9600`: 10 of the witness and 2 of the outsider, up to four at once on six cores. All held, through 384 faults and 59,125 acknowledged commands in the witness's runs.
Of their splits, 3 outlasted the lease. No run of the outsider had f = 2.

The first check of format 9 began on `7379319d`, on six cores that other work sometimes shared. Four of its seven runs failed, all by commands that were held up: [three](#the-stopped-player-of-seeds-72001-81000-and-81003) by G280, and [one](#the-siege-of-seed-18101) by O21 and G205.
None showed lost data or a wrong answer. The table has the runs after those fixes.

The check of the release had 6 runs on `89dbdb8d`: 4 of the witness and 2 of the outsider, on six cores of their own. All held, through 345 faults and 49,908 acknowledged commands in the witness's runs.

The one before had 29 runs on `9da38e9`: 20 of the witness, 4 of the witness of `b7cb232` and 5 of the outsider. The machine had up to five times as much work as cores.
26 held, and [three](#the-missing-disks-of-seeds-66009-to-66011) broke off with no verdict, all by one error of the witness.

An earlier one had 18 runs on `5ebdd91`: 12 of the witness and 6 of the outsider. The machine had 5 to 15 times as much work as cores, and its disk was saturated.
11 held, and [seven failed](#seven-failures-on-an-overloaded-machine). All seven were delays or halts. None showed lost data or a wrong answer.

Another had 39 runs on `5ebdd91` too: 20 of the witness, 14 of the witness of `b7cb232` and 5 of the outsider. The machine at times had over three times as much work as cores.
37 held, [one](#the-early-ticks-of-seed-15103) broke promise 40, and [one](#the-unknown-outcome-of-seed-55012) reported promise 16 broken.

Another had 22 runs on `f5dbbff`: 16 of the witness, 3 of the witness of `b7cb232` and 3 of the outsider. The machine had up to four times as much work as cores.
20 held, [one](#the-unknown-outcome-of-seed-44001) broke promise 16, and [one](#the-report-of-seed-14202) met an error of the witness.

An earlier check had 10 runs on `e06f546`, which has the fix of [R134](bugs/R134-a-snapshot-waited-for-a-trailing-stream.md): 6 of the witness, 2 of the witness of `b7cb232` and 2 of the outsider. All held.

One before that had 43 runs, 10 on `1daee7c` and 33 on `fef1098`: 20 of the witness, 18 of the witness of `b7cb232` and 5 of the outsider. The machine often had two to four times as much work as cores.
42 held, and [one](#the-report-of-seed-12202) met a known error of the older witness.

**Attacked.** A second reader tried the witness on records of runs that broke off. One that is cut short gives 2, though if the cut is within a line, nothing in it is checked.
That gap and two others are closed: see [W1](bugs/W1-witness-passed-unchecked.md).

| commit | checker | seed | options | result |
| --- | --- | --- | --- | --- |
| 43e4b50 | witness | 8101 | `--seconds 180` | held, 13 rounds |
| 43e4b50 | witness | 8102 | `--seconds 180` | held, 15 rounds |
| 43e4b50 | witness | 8103 | `--seconds 180` | held, 19 rounds |
| 43e4b50 | witness | 8104 | `--seconds 180` | held, 11 rounds |
| 43e4b50 | outsider | 8105 | `--duration 60` | held |
| 43e4b50 | witness | 10000 | `--seconds 50 --only pause_across_a_split --only status_without_a_server --only nothing` | **broke 39** (O9), twice: `baton status` exits with 0 a second after a server was cut off from its mates. The round with the pause did not yet send a command of its own, so it missed O5 |
| 43e4b50 | witness | 10001 | `--seconds 50 --only start_with_few_files --only start_with_unreadable_files --only nothing` | held, 6 rounds |
| 43e4b50 | witness | 10002 | `--seconds 50 --only lie --only nothing` | held, 4 rounds |
| 43e4b50 | witness | 10003 | `--seconds 150` | held, 11 rounds |
| 43e4b50 | witness | 10005 | `--seconds 30 --only pause_across_a_split --only nothing` | **broke 22** (O5), 47 times: "now" is tick 120, after an acknowledgement of tick 141. Other reads timed out until the resume (G22), which no check names yet |
| 43e4b50 | witness | 10008 | `--seconds 150` | held, 9 rounds |
| 43e4b50 | witness | 10004 | `--seconds 150` | **no verdict**: in round 12 the witness made a newcomer the liar, which the tampered server cannot play. Liars are now servers of the first world file |
| 43e4b50 | witness | 10004 | `--seconds 150`, with that mended | held, 13 rounds |
| 43e4b50 | witness | 10007 | `--seconds 100 --only lie --only replace_a_server --only change_an_address --only move_a_seat --only nothing` | held, 8 rounds |
| 11ed405 | witness | 7705 | `--seconds 150` | held, 11 rounds |
| 11ed405 | witness | 16 | | held, 9 rounds |
| 11ed405 | witness | 10005 | `--seconds 30 --only pause_across_a_split --only nothing` | held, 2 rounds |
| 7d3de7b | witness | 10101 | `--seconds 180` | held, 10 rounds |
| 7d3de7b | witness | 10102 | `--seconds 180` | held, 11 rounds |
| 7d3de7b | witness | 10103 | `--seconds 180` | held, 14 rounds |
| 7d3de7b | witness | 10104 | `--seconds 180` | held, 11 rounds |
| 7d3de7b | witness | 10105 | `--seconds 180` | held, 12 rounds |
| 7d3de7b | witness | 10106 | `--seconds 180` | held, 15 rounds |
| 7d3de7b | witness | 10107 | `--seconds 180` | held, 10 rounds |
| 7d3de7b | witness | 10108 | `--seconds 180` | held, 13 rounds |
| 7d3de7b | witness | 10109 | `--seconds 180` | held, 12 rounds |
| 7d3de7b | witness | 10110 | `--seconds 180` | held, 10 rounds |
| 7d3de7b | witness | 7705 | `--seconds 150` | held, 11 rounds |
| 7d3de7b | outsider | 10111 | `--duration 60` | held |
| 7d3de7b | witness | 20000 | `--seconds 35 --only fill_the_disks --only nothing` | **no verdict**: in round 1 the witness could not set the limits of servers that ran under another group id. They now run under its own |
| 7d3de7b | witness | 20000 | `--seconds 25 --only fill_the_disks --only nothing` | held, 3 rounds |
| 4076751 | witness | 7701 | `--seconds 150` | held, 13 rounds |
| 4076751 | witness | 7705 | `--seconds 150` | held, 11 rounds |
| 4076751 | witness | 72 | `--seconds 120 --crowd 1000 --only every_disk_in_turn --only change_speed --only nothing` | held, 10 rounds |
| 4076751 | witness | 200 | `--seconds 100 --only slow_outage --only none` | held, 6 rounds |
| 4076751 | outsider | 3001 | `--duration 60` | held |
| 4076751 | outsider | 10112 | `--duration 60` | held |
| 4076751 | witness | 20001 | `--seconds 180` | held, 14 rounds |
| 4076751 | witness | 20002 | `--seconds 180` | held, 12 rounds |
| 4076751 | witness | 20003 | `--seconds 180` | held, 8 rounds |
| d6e887c | witness | 20101 | `--seconds 180` | held, 10 rounds |
| d6e887c | witness | 20102 | `--seconds 180` | held, 10 rounds |
| d6e887c | witness | 20103 | `--seconds 180` | held, 13 rounds |
| d6e887c | witness | 20104 | `--seconds 180` | held, 14 rounds |
| d6e887c | witness | 20105 | `--seconds 180` | held, 11 rounds |
| d6e887c | witness | 20106 | `--seconds 180` | held, 13 rounds |
| d6e887c | witness | 20107 | `--seconds 180` | held, 12 rounds |
| d6e887c | witness | 20108 | `--seconds 180` | held, 11 rounds |
| d6e887c | outsider | 20201 | `--duration 60` | held |
| d6e887c | outsider | 20202 | `--duration 60` | held |
| 5320abb | witness | 20109 | `--seconds 180` | held, 10 rounds |
| 5320abb | witness | 20110 | `--seconds 180` | held, 10 rounds |
| 5320abb | witness | 20111 | `--seconds 180` | held, 13 rounds |
| 5320abb | witness | 20112 | `--seconds 180` | held, 11 rounds |
| 5320abb | witness | 20113 | `--seconds 180` | held, 11 rounds |
| 5320abb | witness | 20114 | `--seconds 180` | held, 12 rounds |
| 5320abb | witness | 20115 | `--seconds 180` | held, 10 rounds |
| 5320abb | witness | 20116 | `--seconds 180` | held, 10 rounds |
| 5320abb | outsider | 20203 | `--duration 60` | held |
| 5320abb | outsider | 20204 | `--duration 60` | held |
| 3c8ded8 | witness | 20301 | `--seconds 180` | held; run by an author of fixes |
| 3c8ded8 | witness | 20302 | `--seconds 180` | held; run by an author of fixes |
| 3c8ded8 | witness | 30000 | `--seconds 130`, with `--only` for the three rounds of wrong clocks and `nothing` | held, 8 rounds |
| 3c8ded8 | witness | 30001 | `--seconds 130`, with `--only` for the other four new rounds and `nothing` | held, 9 rounds |
| 3c8ded8 | witness | 10401 | `--seconds 180` | held, 13 rounds |
| 3c8ded8 | witness | 20401 | `--seconds 180` | held, 15 rounds |
| 3c8ded8 | outsider | 9401 | `--duration 60` | held |
| 3c8ded8 | witness | 20402 | `--seconds 180` | held, 14 rounds |
| 3c8ded8 | witness | 30101 | `--seconds 180` | held, 11 rounds |
| 3c8ded8 | witness | 30102 | `--seconds 180` | held, 10 rounds |
| 3c8ded8 | witness | 10402 | `--seconds 180` | held, 12 rounds |
| 3c8ded8 | witness | 20403 | `--seconds 180` | held, 11 rounds |
| 3c8ded8 | witness | 30103 | `--seconds 180` | held, 9 rounds |
| 3c8ded8 | witness | 10403 | `--seconds 180` | held, 14 rounds |
| 3c8ded8 | witness | 40000 | `--seconds 180 --only old_disk_in_place --only amend_while_cut_off --only direct_through_a_gateway --only nothing` | **the witness's error** (30): after an address was amended, it awaited a healthy world before it had moved that server |
| 3c8ded8 | witness | 40001 | `--seconds 180 --only old_disk_in_place --only amend_while_cut_off --only direct_through_a_gateway --only direct_while_cut_off --only nothing` | **broke 34** ([W3](bugs/W3-restarted-mates-forget-stamps.md)) in round 4, and then the same error of the witness |
| 3c8ded8 | witness | 30104 | `--seconds 180` | held, 10 rounds |
| 3c8ded8 | outsider | 9402 | `--duration 60` | **the outsider's error** (S2): [W4](bugs/W4-outsider-guessed-the-liar.md) |
| 3c8ded8 | witness | 20404 | `--seconds 180` | held, 15 rounds |
| 3c8ded8 | witness | 30105 | `--seconds 180` | held, 10 rounds |
| 3c8ded8 | witness | 1 | `--seconds 100 --only old_disk_in_place --only nothing`, altered so that the mates always restart | **broke 34** (W3), in all 13 rounds |
| 3c8ded8 | witness | 10404 | `--seconds 180` | held, 11 rounds |
| 3c8ded8 | witness | 30106 | `--seconds 180` | held, 10 rounds |
| ea676d1 | witness | 40003 | `--seconds 180 --only wrong_clocks_on_f_servers --only wrong_clocks_on_clients --only flood_with_commands` | held, 8 rounds |
| ea676d1 | witness | 40002 | `--seconds 180 --only amend_while_cut_off --only direct_through_a_gateway --only direct_while_cut_off --only nothing` | held, 12 rounds |
| ea676d1 | witness | 40101 | `--seconds 180` | held, 10 rounds |
| ea676d1 | outsider | 9402 | `--duration 60`, with W4 mended | **broke L3** ([W5](bugs/W5-commands-pile-up-behind-a-chase.md)). S2 held |
| ea676d1 | witness | 40102 | `--seconds 180` | held, 14 rounds |
| ea676d1 | witness | 30107 | `--seconds 180` | held, 11 rounds |
| ea676d1 | witness | 20405 | `--seconds 180` | held, 10 rounds |
| ac9c819 | witness | 40111 | `--seconds 180` | held, 9 rounds |
| ac9c819 | outsider | 9411 | `--duration 60` | held |
| ac9c819 | witness | 20411 | `--seconds 180` | held, 8 rounds |
| ac9c819 | witness | 40112 | `--seconds 180` | held, 9 rounds |
| ac9c819 | outsider | 9412 | `--duration 60` | held |
| ac9c819 | witness | 20412 | `--seconds 180` | held, 11 rounds |
| ac9c819 | witness | 40113 | `--seconds 180` | **broke 34** (W3) in round 8, in which the mates restarted |
| 4edbff1 | outsider | 9421 | `--duration 60` | **broke P4** (promise 40): one tick of 137,386 came 1.6 ms before it was due, while one seat's clock was 2 s fast: [W6](bugs/W6-right-clocks-put-forward.md) |
| with the fix of W6 | outsider | 9421 | `--duration 60` | every promise held. That proves little, since most runs did before |
| 4edbff1 | witness | 40001 | `--seconds 180 --only old_disk_in_place --only amend_while_cut_off --only direct_through_a_gateway --only direct_while_cut_off --only nothing` | held, 14 rounds |
| 4edbff1 | witness | 40121 | `--seconds 180` | held, 10 rounds |
| 4edbff1 | witness | 40113 | `--seconds 180` | held, 9 rounds |
| 4edbff1 | witness | 40122 | `--seconds 180` | held, 12 rounds |
| 4edbff1 | witness | 1 | as for seed 1 above, now that W3 is fixed | held, 12 rounds |
| 4edbff1 | witness | 40001, 40121, 40122 | `--seconds 180` | **no verdict**: they did not start, since the installed Python package was older than `proto/` |
| dd38199 | the witness of b7cb232 | 7705 | `--seconds 150` | **broke 32** ([W31](bugs/W31-a-fifth-exit-code.md)), 3 times: a command ended with 4, for an unknown outcome. Nothing crashed or hung |
| dd38199 | outsider | 9601 | `--duration 60` | held |
| dd38199 | witness | 10601 | `--seconds 180` | held, 15 rounds |
| dd38199 | witness | 20601 | `--seconds 180` | held, 12 rounds |
| 4d56531 | witness | 30601 | `--seconds 180` | held, 11 rounds |
| 4d56531 | witness | 40601 | `--seconds 180` | **the witness's error** (33): 8 s after `step 20` a server had rejoined, but was still fetching its history. See [W40](bugs/W40-witness-hurried-a-history.md) |
| 4d56531 | outsider | 9602 | `--duration 60` | held |
| 4d56531 | the witness of b7cb232 | 7801 | `--seconds 150` | **broke 32** (W31), 3 times, and nothing else |
| 4d56531 | witness | 40602 | `--seconds 180` | held, 12 rounds |
| 4d56531 | witness | 30602 | `--seconds 180` | held, 11 rounds |
| 4d56531 | witness | 40601 | `--seconds 115`, altered so that it waits up to 40 s after `step 20` | held, 7 rounds. The server rejoined after 0.7 s and was `ok` after 6.8 s, still in the pause |
| 4d56531 | witness | 20602 | `--seconds 180` | held, 8 rounds |
| b3cf493 | witness | 10602 | `--seconds 180` | held, 12 rounds |
| b3cf493 | outsider | 9603 | `--duration 60` | held |
| b3cf493 | witness | 40603 | `--seconds 180` | held, 12 rounds |
| c800f46 | the witness of b7cb232 | 7705 | `--seconds 150` | held, 11 rounds |
| c800f46 | outsider | 9604 | `--duration 60` | held |
| c800f46 | witness | 30603 | `--seconds 180` | held, 11 rounds |
| c800f46 | witness | 20603 | `--seconds 180` | held, 12 rounds |
| c800f46 | witness | 10603 | `--seconds 180` | held, 11 rounds |
| c800f46 | witness | 40604 | `--seconds 180` | held, 10 rounds |
| c800f46 | witness | 30604 | `--seconds 180` | held, 10 rounds |
| c800f46 | witness | 20604 | `--seconds 180` | held, 8 rounds |
| 6650d50 | the witness of b7cb232 | 9801 | `--seconds 150` | held, 15 rounds |
| 6650d50 | witness | 40701 | `--seconds 180` | held, 10 rounds |
| 6650d50 | witness | 30701 | `--seconds 180` | held, 11 rounds |
| 6650d50 | outsider | 9701 | `--duration 60` | held |
| 6650d50 | witness | 50002 | `--seconds 110`, with `--only` for 5 kinds of round, mostly new ones | **broke 53**: a `retire` row that an outage had overtaken was still in the wait of [A21](bugs/A21-an-id-that-two-entities-have.md), which c99285a removed. Also **the witness's error** (9): its new check of named retirements overlooked that a vehicle may be released in the tick that retires its rider |
| 6650d50 | witness | 50000 | `--seconds 110`, with `--only` for 6 kinds of round, mostly new ones | held, 9 rounds |
| 6650d50 | witness | 20701 | `--seconds 180` | held, 11 rounds |
| 6650d50 | witness | 10701 | `--seconds 180` | **the witness's error** (9), in the same new check. With that mended, this record holds, 10 rounds |
| 6650d50 | witness | 50003 | `--seconds 150`, with `--only` for 5 kinds of round, mostly new ones | held, 8 rounds |
| 6650d50 | witness | 40702 | `--seconds 180` | held, 9 rounds |
| 6650d50 | witness | 50701 | `--seconds 180` | held, 9 rounds |
| 6650d50 | the witness of b7cb232 | 9802 | `--seconds 150` | held, 8 rounds |
| 6650d50 | witness | 30702 | `--seconds 180` | held, 11 rounds |
| c99285a | the witness of b7cb232 | 200 | `--seconds 100 --only slow_outage --only none` | held, 6 rounds |
| c99285a | witness | 50002 | `--seconds 110`, with `--only` for 5 kinds of round, mostly new ones | held, 7 rounds |
| c99285a | witness | 50702 | `--seconds 180` | held, 11 rounds |
| c99285a | outsider | 9702 | `--duration 60` | held |
| c99285a | witness | 50005 | `--seconds 140`, with `--only` for 5 kinds of round, mostly new ones | held, 10 rounds |
| c99285a | witness | 20702 | `--seconds 180` | held, 12 rounds |
| c99285a | witness | 50004 | `--seconds 150`, with `--only` for 4 kinds of round, mostly new ones | held, 9 rounds |
| c99285a | witness | 50703 | `--seconds 180` | held, 10 rounds |
| c99285a | witness | 10702 | `--seconds 180` | held, 12 rounds |
| 1e0329c | witness | 50006 | `--seconds 100 --only lie_with_a_retired_key --only empty_disk_in_a_pause --only nothing` | held, 9 rounds |
| 1e0329c | witness | 40601 | `--seconds 180` | held, 10 rounds |
| 1e0329c | witness | 50714 | `--seconds 180`, with `--only` for 6 kinds of round, mostly new ones | held, 9 rounds |
| 1e0329c | the witness of b7cb232 | 9803 | `--seconds 150` | held, 14 rounds |
| 1e0329c | witness | 50715 | `--seconds 180 --crowd 1000` | held, 10 rounds |
| 1e0329c | outsider | 9703 | `--duration 60` | held |
| 1e0329c | witness | 30703 | `--seconds 180` | held, 9 rounds |
| 51e3926 | the witness of b7cb232 | 9804 | `--seconds 150` | held, 11 rounds |
| 51e3926 | witness | 50716 | `--seconds 180`, with `--only` for 6 kinds of round, mostly new ones | held, 9 rounds |
| 51e3926 | witness | 20704 | `--seconds 180` | held, 11 rounds |
| 51e3926 | witness | 50717 | `--seconds 180` | **the witness's errors** (29 and 30): [W42](bugs/W42-witness-spell-in-an-outage.md) |
| 51e3926 | outsider | 9704 | `--duration 60` | held |
| 51e3926 | witness | 10704 | `--seconds 180` | held, 9 rounds |
| 5e632f5 | the witness of b7cb232 | 9805 | `--seconds 150` | held, 11 rounds |
| 5e632f5 | witness | 50717 | `--seconds 180` | held, 7 rounds |
| ac99d110 | witness | 50717 | `--seconds 180`, `submit` with its usual timeout, before a rebase | held, 4 rounds |
| 5e632f5 | witness | 40704 | `--seconds 180` | held, 11 rounds |
| 5e632f5 | witness | 50718 | `--seconds 180`, with `--only` for 6 kinds of round, mostly new ones | held, 12 rounds |
| 5e632f5 | outsider | 9705 | `--duration 60` | held |
| 070a6e7 | witness | 10801 | `--seconds 180` | held, 9 rounds |
| 070a6e7 | the witness of b7cb232 | 9901 | `--seconds 180` | held, 14 rounds |
| 070a6e7 | outsider | 9801 | `--duration 60` | held |
| 070a6e7 | the witness of b7cb232 | 200 | `--seconds 100 --only slow_outage --only none` | held, 6 rounds |
| 070a6e7 | witness | 50801 | `--seconds 180` | held, 9 rounds |
| 070a6e7 | witness | 40801 | `--seconds 180` | held, 8 rounds |
| 070a6e7 | the witness of b7cb232 | 72 | `--seconds 120 --crowd 1000 --only every_disk_in_turn --only change_speed --only nothing` | held, 10 rounds |
| 070a6e7 | witness | 30801 | `--seconds 180` | held, 9 rounds |
| 070a6e7 | witness | 20801 | `--seconds 180` | held, 14 rounds |
| 070a6e7 | outsider | 9802 | `--duration 60` | held |
| 070a6e7 | witness | 50802 | `--seconds 180` | held, 10 rounds |
| 070a6e7 | the witness of b7cb232 | 9902 | `--seconds 180` | held, 14 rounds |
| 070a6e7 | witness | 40802 | `--seconds 180` | held, 10 rounds |
| 070a6e7 | outsider | 9803 | `--duration 60` | held |
| 070a6e7 | witness | 50803 | `--seconds 180` | held, 11 rounds |
| 070a6e7 | witness | 30802 | `--seconds 180` | held, 9 rounds |
| 4f2c6e6 | the witness of b7cb232 | 9903 | `--seconds 180` | held, 14 rounds |
| 4f2c6e6 | witness | 10802 | `--seconds 180` | held, 11 rounds |
| 4f2c6e6 | witness | 20802 | `--seconds 180` | held, 11 rounds |
| 4f2c6e6 | witness | 50804 | `--seconds 180` | held, 7 rounds |
| 4f2c6e6 | witness | 40803 | `--seconds 180` | held, 8 rounds |
| 4f2c6e6 | the witness of b7cb232 | 9904 | `--seconds 180` | held, 15 rounds |
| f896a42 | the witness of b7cb232 | 200 | `--seconds 100 --only slow_outage --only none` | held, 6 rounds |
| f896a42 | the witness of b7cb232 | 72 | `--seconds 120 --crowd 1000 --only every_disk_in_turn --only change_speed --only nothing` | held, 10 rounds |
| f896a42 | the witness of b7cb232 | 7701 | `--seconds 150` | held, 13 rounds |
| f896a42 | the witness of b7cb232 | 7705 | `--seconds 150` | held, 11 rounds |
| f896a42 | witness | 50805 | `--seconds 180` | held, 7 rounds |
| f896a42 | witness | 40804 | `--seconds 180` | held, 9 rounds |
| f896a42 | the witness of b7cb232 | 9905 | `--seconds 180` | held, 17 rounds |
| f896a42 | witness | 50806 | `--seconds 180` | **no verdict**: it was killed in round 7, to make room for a newer commit |
| f896a42 | witness | 30803 | `--seconds 180` | held, 11 rounds |
| 7eb2a81 | the witness of b7cb232 | 7701 | `--seconds 150` | held, 13 rounds |
| 7eb2a81 | the witness of b7cb232 | 7705 | `--seconds 150` | held, 11 rounds |
| 7eb2a81 | the witness of b7cb232 | 200 | `--seconds 100 --only slow_outage --only none` | held, 6 rounds |
| 7eb2a81 | the witness of b7cb232 | 72 | `--seconds 120 --crowd 1000 --only every_disk_in_turn --only change_speed --only nothing` | held, 10 rounds |
| f53ebba | outsider | 9851 | `--duration 60` | held |
| f53ebba | the witness of b7cb232 | 9951 | `--seconds 180` | held, 15 rounds |
| f53ebba | witness | 10901 | `--seconds 180` | held, 14 rounds |
| f53ebba | witness | 50901 | `--seconds 180` | held, 9 rounds |
| f53ebba | witness | 40901 | `--seconds 180` | held, 11 rounds |
| f53ebba | the witness of b7cb232 | 9952 | `--seconds 180` | held, 12 rounds |
| f53ebba | witness | 30901 | `--seconds 180` | held, 9 rounds |
| f53ebba | witness | 20901 | `--seconds 180` | held, 13 rounds |
| f53ebba | witness | 50935 | `--seconds 180` | held, 8 rounds |
| f53ebba | witness | 51001 | `--seconds 180` | held, 7 rounds |
| f53ebba | witness | 50935 | `--seconds 180` | held, 8 rounds, [traced below](#the-unknown-outcomes-of-seed-50935) |
| f53ebba | outsider | 11101 | `--duration 60` | held |
| f53ebba | the witness of b7cb232 | 11201 | `--seconds 180` | held, 13 rounds |
| f53ebba | witness | 41001 | `--seconds 180` | held, 10 rounds |
| f53ebba | witness | 31001 | `--seconds 180` | held, 10 rounds |
| f53ebba | witness | 51002 | `--seconds 180` | held, 8 rounds |
| f53ebba | witness | 21001 | `--seconds 180` | held, 10 rounds |
| f53ebba | outsider | 11102 | `--duration 60` | held |
| f53ebba | witness | 11001 | `--seconds 180` | held, 8 rounds |
| f53ebba | the witness of b7cb232 | 11202 | `--seconds 180` | held, 13 rounds |
| f53ebba | witness | 51003 | `--seconds 180 --only starve --only flood_with_commands --only flood_with_callers --only change_speed` | held, 8 rounds |
| f53ebba | witness | 50935 | `--seconds 180` | held, 8 rounds, with the check of [W46](bugs/W46-witness-excused-unknowns.md) |
| f53ebba | witness | 51004 | `--seconds 180` | held, 10 rounds |
| f53ebba | witness | 51005 | `--seconds 180` | held, 10 rounds |
| f53ebba | witness | 51006 | `--seconds 180` | held, 11 rounds |
| f53ebba | witness | 41002 | `--seconds 180` | held, 10 rounds |
| f53ebba | witness | 51007 | `--seconds 180` | held, 9 rounds |
| f53ebba | witness | 31002 | `--seconds 180` | held, 9 rounds |
| f53ebba | outsider | 11103 | `--duration 60` | held |
| f53ebba | witness | 51008 | `--seconds 180` | held, 13 rounds |
| 1daee7c | the witness of b7cb232 | 200 | `--seconds 100 --only slow_outage --only none` | held, 6 rounds |
| 1daee7c | the witness of b7cb232 | 7701 | `--seconds 150` | held, 12 rounds |
| 1daee7c | the witness of b7cb232 | 7705 | `--seconds 150` | held, 11 rounds |
| 1daee7c | the witness of b7cb232 | 72 | `--seconds 120 --crowd 1000 --only every_disk_in_turn --only change_speed --only nothing` | held, 10 rounds |
| 1daee7c | witness | 52001 | `--seconds 180` | held, 8 rounds |
| 1daee7c | witness | 42001 | `--seconds 180` | held, 8 rounds |
| 1daee7c | outsider | 12101 | `--duration 60` | held |
| 1daee7c | witness | 32001 | `--seconds 180` | held, 9 rounds |
| 1daee7c | witness | 22001 | `--seconds 180` | held, 12 rounds |
| 1daee7c | the witness of b7cb232 | 12201 | `--seconds 180` | held, 16 rounds |
| fef1098 | witness | 12001 | `--seconds 180` | held, 13 rounds |
| fef1098 | witness | 52002 | `--seconds 180` | held, 9 rounds |
| fef1098 | the witness of b7cb232 | 12202 | `--seconds 180` | **reported 33 broken**, which is that witness's error ([W40](bugs/W40-witness-hurried-a-history.md)), and nothing else in 11 rounds. See [below](#the-report-of-seed-12202) |
| fef1098 | outsider | 12102 | `--duration 60` | held |
| fef1098 | witness | 52003 | `--seconds 180` | held, 12 rounds |
| fef1098 | witness | 42002 | `--seconds 180` | held, 12 rounds |
| fef1098 | the witness of b7cb232 | 12203 | `--seconds 180` | held, 13 rounds |
| fef1098 | witness | 32002 | `--seconds 180` | held, 10 rounds |
| fef1098 | witness | 52004 | `--seconds 180` | held, 7 rounds |
| fef1098 | the witness of b7cb232 | 12204 | `--seconds 180` | held, 10 rounds |
| fef1098 | witness | 22002 | `--seconds 180` | held, 11 rounds |
| fef1098 | outsider | 12103 | `--duration 60` | held |
| fef1098 | witness | 12002 | `--seconds 180` | held, 11 rounds |
| fef1098 | the witness of b7cb232 | 12205 | `--seconds 180` | held, 14 rounds |
| fef1098 | witness | 52005 | `--seconds 180` | held, 8 rounds |
| fef1098 | the witness of b7cb232 | 12206 | `--seconds 180` | held, 10 rounds |
| fef1098 | witness | 42003 | `--seconds 180` | held, 9 rounds |
| fef1098 | witness | 52006 | `--seconds 180` | held, 10 rounds |
| fef1098 | witness | 32003 | `--seconds 180` | held, 7 rounds |
| fef1098 | the witness of b7cb232 | 12207 | `--seconds 180` | held, 13 rounds |
| fef1098 | witness | 52007 | `--seconds 180` | held, 7 rounds |
| fef1098 | witness | 22003 | `--seconds 180` | held, 13 rounds |
| fef1098 | the witness of b7cb232 | 12208 | `--seconds 180` | held, 11 rounds |
| fef1098 | witness | 12003 | `--seconds 180` | held, 11 rounds |
| fef1098 | witness | 52008 | `--seconds 180` | held, 9 rounds |
| fef1098 | the witness of b7cb232 | 12209 | `--seconds 180` | held, 11 rounds |
| fef1098 | the witness of b7cb232 | 12210 | `--seconds 180` | held, 14 rounds |
| fef1098 | the witness of b7cb232 | 200 | `--seconds 100 --only slow_outage --only none` | held, 5 rounds |
| fef1098 | outsider | 12104 | `--duration 60` | held |
| fef1098 | outsider | 12105 | `--duration 60` | held |
| fef1098 | the witness of b7cb232 | 7701 | `--seconds 150` | held, 12 rounds |
| fef1098 | the witness of b7cb232 | 72 | `--seconds 120 --crowd 1000 --only every_disk_in_turn --only change_speed --only nothing` | held, 10 rounds |
| fef1098 | the witness of b7cb232 | 7705 | `--seconds 150` | held, 11 rounds |
| e06f546 | witness | 33001 | `--seconds 180` | held, 9 rounds |
| e06f546 | witness | 23001 | `--seconds 180` | held, 11 rounds |
| e06f546 | witness | 13001 | `--seconds 180` | held, 12 rounds |
| e06f546 | witness | 43001 | `--seconds 180` | held, 8 rounds |
| e06f546 | witness | 53001 | `--seconds 180` | held, 10 rounds |
| e06f546 | the witness of b7cb232 | 13201 | `--seconds 180` | held, 11 rounds |
| e06f546 | the witness of b7cb232 | 13202 | `--seconds 180` | held, 12 rounds |
| e06f546 | outsider | 13101 | `--duration 60` | held |
| e06f546 | outsider | 13102 | `--duration 60` | held |
| e06f546 | witness | 53002 | `--seconds 180` | held, 11 rounds |
| f5dbbff | the witness of b7cb232 | 14202 | `--seconds 180` | **reported 33 broken**, which is the witness's error, and ended there, in round 5. See [below](#the-report-of-seed-14202) |
| f5dbbff | the witness of b7cb232 | 14201 | `--seconds 180` | held, 12 rounds |
| f5dbbff | the witness of b7cb232 | 14203 | `--seconds 180` | held, 17 rounds |
| f5dbbff | outsider | 14101 | `--duration 60` | held |
| f5dbbff | witness | 54001 | `--seconds 180` | held, 11 rounds |
| f5dbbff | witness | 54002 | `--seconds 180` | held, 13 rounds |
| f5dbbff | witness | 44001 | `--seconds 180` | **broke 16** once, and nothing else in 12 rounds. See [below](#the-unknown-outcome-of-seed-44001) |
| f5dbbff | witness | 34001 | `--seconds 180` | held, 10 rounds |
| f5dbbff | witness | 54003 | `--seconds 180` | held, 8 rounds |
| f5dbbff | witness | 24001 | `--seconds 180` | held, 7 rounds |
| f5dbbff | outsider | 14102 | `--duration 60` | held |
| f5dbbff | witness | 54004 | `--seconds 180` | held, 10 rounds |
| f5dbbff | witness | 14001 | `--seconds 180` | held, 9 rounds |
| f5dbbff | witness | 54005 | `--seconds 180` | held, 10 rounds |
| f5dbbff | outsider | 14103 | `--duration 60` | held |
| f5dbbff | witness | 44002 | `--seconds 180` | held, 9 rounds |
| f5dbbff | witness | 54006 | `--seconds 180` | held, 12 rounds |
| f5dbbff | witness | 34002 | `--seconds 180` | held, 9 rounds |
| f5dbbff | witness | 54007 | `--seconds 180` | held, 12 rounds |
| f5dbbff | witness | 54008 | `--seconds 180` | held, 9 rounds |
| f5dbbff | witness | 54010 | `--seconds 180 --only move_too_many_disks --only direct_twice_at_once` | held, 10 rounds |
| f5dbbff | witness | 54009 | `--seconds 180 --only every_disk_in_turn --only old_disk_in_place` | held, 7 rounds |
| a build with the fix of G127 | witness | 44001 | not recorded | **reported 16 broken**, wrongly, and nothing else in 10 rounds. See [below](#the-second-run-of-seed-44001) |
| 750d934 | witness | 23001 | `--seconds 90` | held, 6 rounds |
| 5ebdd91 | outsider | 15101 | `--duration 60` | held |
| 5ebdd91 | the witness of b7cb232 | 15201 | `--seconds 180` | held, 13 rounds |
| 5ebdd91 | witness | 45001 | `--seconds 180` | held, 11 rounds |
| 5ebdd91 | witness | 55001 | `--seconds 180` | held, 11 rounds |
| 5ebdd91 | witness | 35001 | `--seconds 180` | held, 9 rounds |
| 5ebdd91 | outsider | 15102 | `--duration 60` | held |
| 5ebdd91 | witness | 55002 | `--seconds 180` | held, 12 rounds |
| 5ebdd91 | witness | 5001 | `--seconds 180` | held, 15 rounds |
| 5ebdd91 | witness | 15001 | `--seconds 180` | held, 11 rounds |
| 5ebdd91 | witness | 25001 | `--seconds 180` | held, 14 rounds |
| 5ebdd91 | outsider | 15103 | `--duration 60` | **broke P4** (promise 40), for six ticks, and nothing else. See [below](#the-early-ticks-of-seed-15103) |
| 5ebdd91 | witness | 55003 | `--seconds 180` | held, 10 rounds |
| 5ebdd91 | witness | 35002 | `--seconds 180` | held, 9 rounds |
| 5ebdd91 | witness | 45002 | `--seconds 180` | held, 9 rounds |
| 5ebdd91 | the witness of b7cb232 | 15202 | `--seconds 180` | held, 16 rounds |
| 5ebdd91 | outsider | 15104 | `--duration 60` | held |
| 5ebdd91 | witness | 55004 | `--seconds 180` | held, 9 rounds |
| 5ebdd91 | witness | 55005 | `--seconds 180` | held, 8 rounds |
| 5ebdd91 | witness | 45003 | `--seconds 180` | held, 10 rounds |
| 5ebdd91 | the witness of b7cb232 | 15203 | `--seconds 180` | held, 13 rounds |
| 5ebdd91 | outsider | 15105 | `--duration 60` | held |
| 5ebdd91 | witness | 55006 | `--seconds 180` | held, 10 rounds |
| 5ebdd91 | witness | 55007 | `--seconds 180` | held, 12 rounds |
| 5ebdd91 | witness | 55008 | `--seconds 180` | held, 10 rounds |
| 5ebdd91 | witness | 55009 | `--seconds 180` | held, 9 rounds |
| 5ebdd91 | witness | 55010 | `--seconds 180` | held, 11 rounds |
| 5ebdd91 | witness | 55011 | `--seconds 180` | held, 9 rounds |
| 5ebdd91 | witness | 55012 | `--seconds 180` | **reported 16 broken** once, and nothing else in 9 rounds. See [below](#the-unknown-outcome-of-seed-55012) |
| 5ebdd91 | the witness of b7cb232 | 72 | `--seconds 120 --crowd 1000 --only every_disk_in_turn --only change_speed --only nothing` | held, 10 rounds |
| 5ebdd91 | the witness of b7cb232 | 200 | `--seconds 100 --only slow_outage --only none` | held, 5 rounds |
| 5ebdd91 | the witness of b7cb232 | 7701 | `--seconds 150` | held, 13 rounds |
| 5ebdd91 | the witness of b7cb232 | 7705 | `--seconds 150` | held, 11 rounds |
| 5ebdd91 | the witness of b7cb232 | 15204 | `--seconds 180` | held, 12 rounds |
| 5ebdd91 | the witness of b7cb232 | 15205 | `--seconds 180` | held, 15 rounds |
| 5ebdd91 | the witness of b7cb232 | 15206 | `--seconds 180` | held, 17 rounds |
| 5ebdd91 | the witness of b7cb232 | 15207 | `--seconds 180` | held, 11 rounds |
| 5ebdd91 | the witness of b7cb232 | 15208 | `--seconds 180` | held, 14 rounds |
| 5ebdd91 | the witness of b7cb232 | 15209 | `--seconds 180` | held, 11 rounds |
| 5ebdd91 | the witness of b7cb232 | 15210 | `--seconds 180` | held, 13 rounds |
| 5ebdd91 | witness | 65001 | `--seconds 180` | held, 7 rounds |
| 5ebdd91 | witness | 65002 | `--seconds 180` | held, 7 rounds |
| 5ebdd91 | witness | 65003 | `--seconds 180` | held, 8 rounds |
| 5ebdd91 | witness | 65004 | `--seconds 180` | held, 7 rounds |
| 5ebdd91 | witness | 65005 | `--seconds 180` | held, 7 rounds |
| 5ebdd91 | witness | 65006 | `--seconds 180` | **reported 29 broken** once: a search timed out. See [below](#seven-failures-on-an-overloaded-machine) |
| 5ebdd91 | witness | 65007 | `--seconds 180` | **broke 30** once: the groups were whole only after 37 s. See [below](#seven-failures-on-an-overloaded-machine) |
| 5ebdd91 | witness | 65008 | `--seconds 180` | held, 6 rounds |
| 5ebdd91 | witness | 65009 | `--seconds 180` | held, 7 rounds |
| 5ebdd91 | witness | 65010 | `--seconds 180` | held, 7 rounds |
| 5ebdd91 | witness | 65011 | `--seconds 180` | held, 5 rounds |
| 5ebdd91 | witness | 65012 | `--seconds 180` | held, 9 rounds |
| 5ebdd91 | outsider | 16101 | `--duration 180` | **broke P7**: 257 commands were late ([G163](bugs/G163-free-for-only-a-moment.md)) |
| 5ebdd91 | outsider | 16102 | `--duration 180` | **broke P7**: 47 commands were late (G163) |
| 5ebdd91 | outsider | 16103 | `--duration 180` | **broke P7** 150 times, mostly with late commands (G163). One line was untried |
| 5ebdd91 | outsider | 16104 | `--duration 180` | **did not finish**: one world was interrupted ([M137](bugs/M137-two-outages-count-as-one.md)). Another **broke P7 and G6**. See [below](#seven-failures-on-an-overloaded-machine) |
| 5ebdd91 | outsider | 16105 | `--duration 180` | **broke P7** 806 times, about half by G163, and **L3** 5 times. Two lines were untried. See [below](#seven-failures-on-an-overloaded-machine) |
| 5ebdd91 | outsider | 16106 | `--duration 180` | held |
| 9da38e9 | witness | 66001 | `--seconds 180` | held, 9 rounds |
| 9da38e9 | witness | 66002 | `--seconds 180` | held, 8 rounds |
| 9da38e9 | witness | 66003 | `--seconds 180` | held, 12 rounds |
| 9da38e9 | witness | 66004 | `--seconds 180` | held, 11 rounds |
| 9da38e9 | witness | 66005 | `--seconds 180` | held, 8 rounds |
| 9da38e9 | witness | 66006 | `--seconds 180` | held, 11 rounds |
| 9da38e9 | witness | 66007 | `--seconds 180` | held, 10 rounds |
| 9da38e9 | witness | 66008 | `--seconds 180` | held, 11 rounds |
| 9da38e9 | witness | 66009 | `--seconds 180` | **no verdict**: the witness's error in round 8. See [below](#the-missing-disks-of-seeds-66009-to-66011) |
| 9da38e9 | witness | 66010 | `--seconds 180` | **no verdict**: the witness's error in round 4. See [below](#the-missing-disks-of-seeds-66009-to-66011) |
| 9da38e9 | witness | 66011 | `--seconds 180` | **no verdict**: the witness's error in round 2. See [below](#the-missing-disks-of-seeds-66009-to-66011) |
| 9da38e9 | witness | 66012 | `--seconds 180` | held, 10 rounds |
| 9da38e9 | witness | 66013 | `--seconds 180` | held, 9 rounds |
| 9da38e9 | witness | 66014 | `--seconds 180` | held, 9 rounds |
| 9da38e9 | witness | 66015 | `--seconds 180` | held, 9 rounds |
| 9da38e9 | witness | 66016 | `--seconds 180` | held, 10 rounds |
| 9da38e9 | witness | 66017 | `--seconds 180` | held, 8 rounds |
| 9da38e9 | witness | 66018 | `--seconds 180` | held, 8 rounds |
| 9da38e9 | witness | 66019 | `--seconds 180` | held, 11 rounds |
| 9da38e9 | witness | 66020 | `--seconds 180` | held, 10 rounds |
| 9da38e9 | the witness of b7cb232 | 16301 | `--seconds 180` | held, 15 rounds |
| 9da38e9 | the witness of b7cb232 | 16302 | `--seconds 180` | held, 12 rounds |
| 9da38e9 | the witness of b7cb232 | 16303 | `--seconds 180` | held, 11 rounds |
| 9da38e9 | the witness of b7cb232 | 16304 | `--seconds 180` | held, 12 rounds |
| 9da38e9 | outsider | 16201 | `--duration 180` | held |
| 9da38e9 | outsider | 16202 | `--duration 180` | held |
| 9da38e9 | outsider | 16203 | `--duration 180` | held |
| 9da38e9 | outsider | 16204 | `--duration 180` | held |
| 9da38e9 | outsider | 16205 | `--duration 180` | held |
| 89dbdb8d | witness | 71001 | `--seconds 180` | held, 10 rounds |
| 89dbdb8d | witness | 71002 | `--seconds 180` | held, 11 rounds |
| 89dbdb8d | witness | 71003 | `--seconds 180` | held, 11 rounds |
| 89dbdb8d | witness | 71004 | `--seconds 180` | held, 13 rounds |
| 89dbdb8d | outsider | 17101 | `--duration 180` | held |
| 89dbdb8d | outsider | 17102 | `--duration 180` | held |
| 7379319d | witness | 72000 | `--seconds 180` | held, 10 rounds |
| 7379319d | witness | 72001 | `--seconds 180` | **broke 53** ([G280](#the-stopped-player-of-seeds-72001-81000-and-81003)), 9 rounds |
| 7379319d | witness | 81000 | `--seconds 180`, with `--only` for the three rounds of `splits.py` | **broke 53** (G280), 3 rounds |
| 7379319d | outsider | 18101 | `--duration 60` | **broke L3** (O21, G205), and **reported H5 broken**: [the siege](#the-siege-of-seed-18101) |
| 7379319d | witness | 81003 | `--seconds 180`, with `--only` for the three rounds of `splits.py` | **broke 53** (G280), 5 rounds |
| 7379319d | witness | 72002 | `--seconds 180` | held, 8 rounds |
| 7379319d | witness | 72003 | `--seconds 180` | held, 9 rounds |
| 252dacd9 | witness | 72002 | `--seconds 180` | held, 8 rounds |
| 252dacd9 | witness | 72001 | `--seconds 180`, now that G280 is fixed | held, 8 rounds |
| 252dacd9 | witness | 81000 | as above, now that G280 is fixed | held, 3 rounds |
| 252dacd9 | witness | 72003 | `--seconds 180` | held, 10 rounds |
| 252dacd9 | outsider | 18103 | `--duration 60` | held |
| 252dacd9 | witness | 72004 | `--seconds 180` | held, 9 rounds |
| a00c9e6c, with the first half of the fix of O21 | outsider | 18101 | `--duration 60` | held |
| a00c9e6c, with both halves of that fix | outsider | 18104 | `--duration 60` | held |
| a00c9e6c, with both halves of that fix | witness | 81001 | `--seconds 180`, with `--only` for the three rounds of `splits.py` | held, 4 rounds. Its long splits took 15, 55, 55 s |
| a00c9e6c, with both halves of that fix | witness | 81003 | `--seconds 150`, with `--only` for the three rounds of `splits.py` | held, 5 rounds. Its long splits took 15, 15, 15, 35 s |
| a00c9e6c, with both halves of that fix | witness | 81004 | `--seconds 150`, with `--only` for the three rounds of `splits.py` | held, 3 rounds. Its long splits took 35, 55 s |
| a00c9e6c, with both halves of that fix | witness | 81002 | `--seconds 150`, with `--only` for the three rounds of `splits.py` | held, 4 rounds. Its long splits took 15, 15, 55, 55 s |
| aeda9600 | outsider | 18202 | `--duration 60` | held |
| aeda9600 | witness | 73001 | `--seconds 180` | held, 9 rounds |
| aeda9600 | witness | 82003 | `--seconds 150`, with `--only` for the three rounds of `splits.py` | held, 3 rounds. Its long splits took 35, 55 s |
| aeda9600 | witness | 73000 | `--seconds 180` | held, 9 rounds |
| aeda9600 | witness | 82001 | `--seconds 150`, with `--only` for the three rounds of `splits.py` | held, 3 rounds. Its long splits took 35, 35, 15 s |
| aeda9600 | witness | 73002 | `--seconds 180` | held, 9 rounds |
| aeda9600 | outsider | 18203 | `--duration 60` | held |
| aeda9600 | witness | 73003 | `--seconds 180` | held, 9 rounds |
| aeda9600 | witness | 82000 | `--seconds 150`, with `--only` for the three rounds of `splits.py` | held, 3 rounds. Its long splits took 15, 55, 15 s |
| aeda9600 | witness | 82006 | `--seconds 180` | held, 7 rounds |
| aeda9600 | witness | 73004 | `--seconds 180` | held, 8 rounds |
| aeda9600 | witness | 82002 | `--seconds 150`, with `--only` for the three rounds of `splits.py` | held, 3 rounds. Its long splits took 55, 15, 35 s |
| 47069f53 | outsider | 18301 | `--duration 60` | held |
| 47069f53 | witness | 74003 | `--seconds 160` | held, 9 rounds |
| 47069f53 | witness | 83001 | `--seconds 130`, with `--only` for the three rounds of `splits.py` | held, 3 rounds. Its long split took 55 s |
| 47069f53 | witness | 74000 | `--seconds 160` | held, 6 rounds |
| 47069f53 | witness | 74004 | `--seconds 160` | held, 10 rounds |
| 47069f53 | witness | 83003 | `--seconds 130`, with `--only` for the three rounds of `splits.py` | held, 3 rounds. Its long splits took 35, 15, 55 s |
| 47069f53 | witness | 74002 | `--seconds 150` | held, 6 rounds |
| 47069f53 | outsider | 18302 | `--duration 60` | held |
| 269953dc | witness | 84000 | `--seconds 180`, without gRPC | held, 7 rounds |
| 269953dc | witness | 84004 | `--seconds 180`, without gRPC | held, 9 rounds |
| 269953dc | witness | 84002 | `--seconds 180` | held, 8 rounds |
| 269953dc | witness | 84001 | `--seconds 180` | held, 9 rounds |
| 269953dc | witness | 90001 | `--seconds 130`, with `--only` for the three rounds of `power_cuts.py` and `nothing` | **broke 30** ([O30](bugs/O30-an-old-disk-in-a-power-cut-of-all.md)) in round 2 |
| 269953dc | witness | 90004 | `--seconds 130`, with `--only` for the three rounds of `power_cuts.py` and `nothing` | held, 10 rounds |
| 269953dc | outsider | 18402 | `--duration 60`, f = 2 | **broke L3 and P7** ([O31](bugs/O31-a-late-client-never-catches-a-circling-entity.md)), and left one line of P7 untried |
| 269953dc | outsider | 18404 | `--duration 60` | held, with a slow liar in the siege |
| 269953dc | witness | 90006 | `--seconds 150`, with `--only` for the three rounds of `power_cuts.py` | held, 8 rounds |
| 269953dc | witness | 90002 | `--seconds 150`, with `--only` for the three rounds of `power_cuts.py` | held, 10 rounds |
| 269953dc | outsider | 18405 | `--duration 60`, f = 2 | **broke L3 and P7** ([O31](bugs/O31-a-late-client-never-catches-a-circling-entity.md)), and left one line of P7 untried |
| 269953dc | witness | 90001 | as above, now that the round vouches in O30's case | held, 8 rounds. It had to vouch in two |
| 269953dc | witness | 90003 | `--seconds 180` | held, 7 rounds |
| 269953dc | witness | 90005 | `--seconds 180` | held, 5 rounds |
| 269953dc | outsider | 18406 | `--duration 60` | held |
| 469945ad | witness | 92000 | `--seconds 180` | held, 8 rounds |
| 469945ad | witness | 92002 | `--seconds 180`, and `--only` for `move_a_seat`, `add_a_server`, `pause_in_an_amendment`, `pause_and_step`, `cut_the_power`, `lose_a_disk_in_an_amendment` | held, 13 rounds |
| 469945ad | witness | 92101 | `--seconds 60`, [with crews that split](#crews-that-split-and-join), and `--only` for `split_a_crew`, `nothing` | **no verdict**: the added check took it that a gateway always shows a priority |
| 469945ad | witness | 92101 | `--seconds 90`, [with crews that split](#crews-that-split-and-join), and `--only` for `split_a_crew`, `nothing`, `stop_clients` | held, 9 rounds |
| 628a6ef4 | witness | 92102 | `--seconds 150`, [with crews that split](#crews-that-split-and-join), and `--only` for `split_a_crew` | held, 9 rounds |
| 628a6ef4 | witness | 92105 | `--seconds 150`, [with crews that split](#crews-that-split-and-join), and `--only` for `split_a_crew` | held, 9 rounds |
| 628a6ef4 | witness | 92104 | `--seconds 150`, [with crews that split](#crews-that-split-and-join), and `--only` for `split_a_crew`, `cut_the_power`, `cut_the_power_with_f_dead`, `lie_through_an_amendment`, `change_speed` | held, 8 rounds |
| 628a6ef4 | witness | 92001 | `--seconds 150`, and `--only` for `cut_the_power`, `cut_the_power_with_f_dead`, `old_disk_in_a_power_cut` | held, 7 rounds |
| 628a6ef4 | witness | 92003 | `--seconds 180` | held, 5 rounds |
| 628a6ef4 | witness | 92103 | `--seconds 150 --crowd 1500`, [with crews that split](#crews-that-split-and-join), and `--only` for `split_a_crew`, `change_speed`, `old_disk_in_place`, `resume_a_watch` | held, 6 rounds |
| a5463298 | outsider | 18502 | `--duration 60` | held |
| a5463298 | witness | 92009 | `--seconds 180` | held, 8 rounds |
| a5463298 | witness | 92006 | `--seconds 180` | **broke 41** ([O51](bugs/O51-a-late-pause-names-a-tick-that-has-passed.md)) at the last pause |
| a5463298 | witness | 92007 | `--seconds 150`, and `--only` for `pause_and_step`, `change_speed`, `direct_twice_at_once`, `amend_while_cut_off`, `wrong_clocks_on_f_servers`, `empty_disk_in_a_pause`, `replace_mates_in_an_absence` | held, 8 rounds |
| a5463298 | witness | 92010 | `--seconds 150`, and `--only` for `cut_the_power`, `cut_the_power_with_f_dead`, `old_disk_in_a_power_cut`, `cut_the_clients_power`, `fill_the_clients_disks` | held, 8 rounds |
| a5463298 | outsider | 18501 | `--duration 60`, f = 2 | **broke P7** once: a command was not answered while the lies lasted. That fits [O31](bugs/O31-a-late-client-never-catches-a-circling-entity.md), and also a bug that `a64dedfb` then fixed. It was not traced |
| c05d2169 | outsider | 18503 | `--duration 60` | held |
| c05d2169 | witness | 92011 | `--seconds 180` | held, 10 rounds |
| c05d2169 | witness | 92107 | `--seconds 150`, [with crews that split](#crews-that-split-and-join), and `--only` for `split_a_crew`, `cut_the_power`, `pause_and_step` | held, 7 rounds |
| c05d2169 | outsider | 18507 | `--duration 60`, f = 2 | held |
| c05d2169 | witness | 92012 | `--seconds 150` | held, 9 rounds |
| c05d2169 | witness | 92014 | `--seconds 150`, and `--only` for `pause_and_step`, `replace_a_server`, `cut_the_power`, `old_disk_in_a_power_cut`, `flood_with_commands` | held, 7 rounds |
| c05d2169 | witness | 92110 | `--seconds 150`, [with crews that split](#crews-that-split-and-join), and `--only` for `split_a_crew`, `lie_with_a_retired_key`, `ask_in_a_pause` | held, 7 rounds |
| e413bbb5 | witness | 93001 | `--seconds 120` | held, 9 rounds and 41 faults; run by the code's author |
| e413bbb5 | witness | 94000 | `--seconds 180` | held, 6 rounds |
| e413bbb5 | witness | 94001 | `--seconds 180` | held, 6 rounds |
| e413bbb5 | witness | 94002 | `--seconds 180` | held, 10 rounds |
| e413bbb5 | witness | 94003 | `--seconds 180` | held, 9 rounds |
| e413bbb5 | witness | 94004 | `--seconds 180`, f = 2 | held, 5 rounds |
| e413bbb5 | witness | 94005 | `--seconds 180` | held, 9 rounds |
| e413bbb5 | outsider | 18601 | `--duration 60` | held |
| e413bbb5 | outsider | 18602 | `--duration 60` | held |
| e413bbb5 | outsider | 18607 | `--duration 60` | **no verdict**: it gave up after 720 s, though every world was committing. This outsider had been built after `0c279335`, which changed `Response::Reach`. It is inferred that it could therefore not read "now" from these older servers. Judged all the same, the drilled world's record breaks P3, P4 and more: it lacks the blocks that lead to four regions' heads, so their commands count as lost. That world's own recording has ticks 0 to 13,305, and passes its audit |
| 1754ce76 | witness | 96000 to 96002, 96004 | `--seconds 150` | not counted: they were begun with an older witness by mistake, and stopped within seconds |
| 1754ce76 | witness | 96010 | `--seconds 150` | held, 9 rounds |
| 1754ce76 | witness | 96011 | `--seconds 150 --only cut_the_power --only cut_the_power_with_f_dead --only old_disk_in_a_power_cut` | held, 8 rounds |
| 1754ce76 | witness | 96012 | `--seconds 150 --only admit_and_expel` | held, 9 rounds and 36 amendments |
| 1754ce76 | witness | 96014 | `--seconds 150`, f = 2 | held, 8 rounds |
| 1754ce76 | outsider | 18701 | `--duration 60` | **broke P7** once: a leader named a proven liar as its heir ([L560](bugs/L560-a-proven-liar-was-named-heir.md)) |
| 1754ce76 | outsider | 18702 | `--duration 60`, f = 2 | **broke P7 and G9** ([below](#the-late-commands-of-seed-18702)) |
| b42098a4 | outsider | 18607 | `--duration 60` | held, with matching programs |
| b42098a4 | outsider | 18701 | `--duration 60` | held, though its record shows [O71](bugs/O71-a-proven-liar-leads-after-a-failed-heir.md) |
| b42098a4 | witness | 96015 | `--seconds 150 --only pause_and_step --only pause_across_a_split --only ask_in_a_pause --only pause_in_an_amendment --only empty_disk_in_a_pause` | held, 8 rounds |
| b42098a4 | witness | 96016 | `--seconds 150 --only lie --only lie_through_a_disturbance --only lie_through_an_amendment` | held, 7 rounds |
| b42098a4 | witness | 96017 | `--seconds 150 --only wrong_clocks_on_f_servers --only wrong_clocks_on_many_servers --only starve --only old_disk_in_place --only lose_too_many_disks` | **broke 40** ([O70](bugs/O70-clocks-set-back-put-the-world-ahead.md)) |
| b42098a4 | witness | 96019 | `--seconds 150 --only cut_the_power --only cut_the_power_with_f_dead --only old_disk_in_a_power_cut`, f = 2 | held, 8 rounds |
| b42098a4 | outsider | 18702 | `--duration 60`, f = 2 | held. Nothing had been changed for either of its failures |
| b42098a4 | witness | 96020 | `--seconds 150` | held, 6 rounds |
| b42098a4 | witness | 96021 | `--seconds 150 --crowd 3000` | held, 5 rounds |
| b42098a4 | witness | 96023 | `--seconds 150` | held, 7 rounds |
| b42098a4 | witness | 96024 | `--seconds 150 --only admit_and_expel --only lie_through_an_amendment --only lie`, f = 2 | **reported 31 and 74 broken**, by an error of the witness ([O72](bugs/O72-the-witness-missed-an-admission.md)) |
| b42098a4 | outsider | 18705 | `--duration 60`, f = 2 | held |
| b42098a4 | witness | 96024 | `--seconds 150 --only admit_and_expel --only lie_through_an_amendment --only lie`, f = 2 | held, 7 rounds, with a trial mend of O72 in the witness |
| 2c51e85b | witness | 94001 | `--seconds 180` | held, 6 rounds |
| 2c51e85b | witness | 94002 | `--seconds 180` | held, 10 rounds |
| 2c51e85b | witness | 94003 | `--seconds 180` | **reported 30 broken** in round 4, by an error of the witness ([W1000](bugs/W1000-the-witness-waited-for-its-own-liar.md)) |
| 2c51e85b | witness | 94004 | `--seconds 180` | held, 5 rounds |
| 2c51e85b | witness | 94005 | `--seconds 180` | held, 9 rounds |
| 2c51e85b | witness | 94006 | `--seconds 180` | held, 9 rounds |
| 2c51e85b | witness | 94007 | `--seconds 180` | held, 7 rounds |
| 2c51e85b | witness | 94008 | `--seconds 180` | held, 8 rounds |
| 2c51e85b | witness | 94009 | `--seconds 180` | **reported 30 broken** in round 7, by an error of the witness ([W1000](bugs/W1000-the-witness-waited-for-its-own-liar.md)) |
| 2c51e85b | witness | 94010 | `--seconds 180` | **reported 30 broken** in round 1, by an error of the witness ([W1000](bugs/W1000-the-witness-waited-for-its-own-liar.md)) |
| 2c51e85b | witness | 94011 | `--seconds 180` | held, 12 rounds |
| 2c51e85b | witness | 94012 | `--seconds 180` | **reported 30 broken** in round 5, by an error of the witness ([W1000](bugs/W1000-the-witness-waited-for-its-own-liar.md)) |
| 2c51e85b | witness | 94013 | `--seconds 180` | held, 8 rounds |
| 2c51e85b | witness | 94014 | `--seconds 180` | held, 9 rounds |
| 2c51e85b | witness | 94015 | `--seconds 180` | held, 7 rounds |
| 2c51e85b | witness | 94016 | `--seconds 180` | held, 6 rounds |
| 2c51e85b | witness | 94017 | `--seconds 180` | held, 10 rounds |
| 2c51e85b | witness | 94018 | `--seconds 180` | held, 8 rounds |
| 2c51e85b | witness | 94019 | `--seconds 180` | held, 8 rounds |
| 2c51e85b | witness | 94020 | `--seconds 180` | **reported 30 broken** in round 7, by an error of the witness ([W1000](bugs/W1000-the-witness-waited-for-its-own-liar.md)) |
| 68561e21 | witness | 94010 | `--seconds 60` | **reported 30 broken** in round 1, by the same error |
| 2c51e85b | witness | 94003 | `--seconds 180`, without gRPC | held, 9 rounds, with W1000 mended; no liar was seated |
| 2c51e85b | witness | 94010 | `--seconds 180` | held, 10 rounds, with W1000 mended; a liar was seated |
| 2c51e85b | witness | 94009 | `--seconds 180` | held, 11 rounds, with W1000 mended; a liar was seated |
| 2c51e85b | witness | 94012 | `--seconds 180` | held, 8 rounds, with W1000 mended; a liar was seated |
| 2c51e85b | witness | 94003 | `--seconds 180` | held, 8 rounds, with W1000 mended; no liar was seated |
| 2c51e85b | witness | 94020 | `--seconds 180` | held, 8 rounds, with W1000 mended; a liar was seated |
| e46d6d56 | witness | 1 | `--seconds 15 --only none --only nothing --only quitters`, with unnamed recorders | **273 broken** 10 times, by G1123. It also took `had_key` for an event of a live entity, which was its own error |
| 61b41b80, with G1230 to G1232 mended | witness | 110001 | `--seconds 120`, on a busy machine | **reported 73 broken** 11 times: it lacked G1101's rule for the world's edge. With that rule the same record holds: 4 rounds, 202 calls given up |
| 61b41b80, with G1230 to G1232 mended | witness | 110002 | `--seconds 120`, on a busy machine; the liar was built at 66a12daa | **reported 73 broken** twice, for the same reason. The same record then holds: 5 rounds, 225 calls given up |
| 75078135 | witness | 110003 | `--seconds 25 --only none --only nothing --only quitters` | held, 6 rounds, 87 calls given up |
| 32770cc, with the fixes of `previews.md` | witness | 120611, 120612 | `--seconds 90`, with previews forced on at any distance | held, 5 and 6 rounds |
| 32770cc6 | witness | 130000 | `--seconds 70 --only leave_to_a_standby` | held, 3 rounds, each with a takeover |
| a draft of 4534dae5 | witness | 51851 | `--seconds 100`, with gRPC, and 243 finds by name | held, 5 rounds |
| d861d64b | witness | 141001 | `--seconds 90` | held, 4 rounds |
| d861d64b | witness | 141002 | `--seconds 90` | held, 4 rounds |
| d861d64b | witness | 141003 | `--seconds 90` | held, 6 rounds, 1 with a takeover |
| d861d64b | witness | 141004 | `--seconds 90` | held, 6 rounds |
| d861d64b | witness | 141005 | `--seconds 90` | held, 4 rounds |
| d861d64b | witness | 141006 | `--seconds 90` | held, 6 rounds |
| d861d64b | witness | 141007 | `--seconds 90` | **broke 30** in round 3, by the known issue [O30](bugs/O30-an-old-disk-in-a-power-cut-of-all.md) |
| d861d64b | witness | 141008 | `--seconds 90` | held, 4 rounds |
| d861d64b | witness | 141009 | `--seconds 90` | held, 5 rounds |
| d861d64b | witness | 141010 | `--seconds 90` | held, 4 rounds |
| d861d64b | witness | 141011 | `--seconds 90` | held, 3 rounds |
| d861d64b | witness | 141012 | `--seconds 90` | held, 3 rounds |
| d861d64b | witness | 141013 | `--seconds 90` | held, 5 rounds |
| d861d64b | witness | 141014 | `--seconds 90` | held, 4 rounds, 1 with a takeover |
| d861d64b | witness | 141015 | `--seconds 90` | held, 3 rounds |
| d861d64b | witness | 141016 | `--seconds 90` | held, 3 rounds |
| d861d64b | witness | 141017 | `--seconds 90 --only leave_to_a_standby` | held, 3 rounds, 3 with a takeover |
| d861d64b | witness | 141018 | `--seconds 90 --only starve --only split_for_long --only stall_groups_in_turn` | held, 3 rounds |
| d861d64b | witness | 151001 | `--seconds 90`, 66 regions | held, 3 rounds |
| d861d64b | witness | 151002 | `--seconds 90`, 66 regions | **reported 30 broken** in round 1, by an error of the witness ([W2022](bugs/W2022-a-wide-history-takes-longer.md)) |
| d861d64b | outsider | 19001 | `--duration 60` | held |
| d861d64b | outsider | 19002 | `--duration 60`, f = 2 | held |
| d861d64b | outsider | 19003 | `--duration 60` | held |
| d861d64b | outsider | 19004 | `--duration 60` | held |
| d861d64b | outsider | 19006 | `--duration 60` | held |
| d861d64b | witness | 151003 | `--seconds 90 --only empty_disk --only split --only long_halt`, 66 regions | held, 3 rounds, with W2022 mended |

An author of fixes also ran the witness of `b7cb232` on `c800f46`, less the fix of A50. Seeds 72, 7701, 7705, 9701, 9702, 9704 and 9705 held.
Seed 200, with `--seconds 100 --only slow_outage --only none`, **reported 53 broken**: the run ended while a `retire` row was in the wait that [A21](bugs/A21-an-id-that-two-entities-have.md) added.
With the recall that replaced that wait, the same run holds every promise.

## Successors, and rejoins in a pause

| code | checker | seeds | options | result |
| --- | --- | --- | --- | --- |
| a3db8051, before its last rebase | witness | 95183, 131830, 131831 | `--seconds` 130, 150 and 100, with only operations that amend or pause | held, 7, 6 and 8 rounds |
| the same | witness | 131832 | `--seconds 50 --only empty_disk_in_a_pause` | **reported 33 broken**: it waited for a disk to be `rejoining`, which [now passes by itself](blocks-without-ticks.md). With that wait mended, the seed held, 2 rounds |
| with M1830 to A1833 mended | outsider | 1 | as in `make test`, on an overloaded machine | **no verdict**: it was stopped after seven minutes |
| d54666e5 | witness | 142001 | `--seconds 90` | held, 4 rounds |
| d54666e5 | witness | 142002 | `--seconds 90` | held, 4 rounds |
| d54666e5 | witness | 142003 | `--seconds 90` | held, 4 rounds |
| d54666e5 | witness | 142004 | `--seconds 90` | held, 3 rounds |
| d54666e5 | witness | 142005 | `--seconds 90` | held, 4 rounds |
| d54666e5 | witness | 142006 | `--seconds 90` | held, 3 rounds |
| d54666e5 | witness | 142007 | `--seconds 90` | held, 6 rounds |
| d54666e5 | witness | 152001 | `--seconds 90 --only split_for_long --only nothing`, 66 regions | held, 1 rounds |
| d54666e5 | witness | 152002 | `--seconds 90`, 66 regions | held, 2 rounds, 1 with a takeover |
| d54666e5 | outsider | 19007 | `--duration 60` | held |
| d54666e5 | outsider | 19009 | `--duration 60` | held |

## The late commands of seed 18702

The machine had up to six times as much work as cores.

**P7.** Under `grind`, 33 commands of one client took up to 17 s. All were for one entity that circled a corner, while one of its regions was up to 5 s late. Their copies were `Awaited` and `Missed` by turns,
which is [O31](bugs/O31-a-late-client-never-catches-a-circling-entity.md). All were answered in the end.

**G9.** One command ended as `unknown` after the second that the outsider gives its gateway, while every region kept up. It was for another agency's entity, which had been in region 4 for 15 s.
It was sent about 2 s after a split had healed, and that region's leader changed three times in that second. It reached no block before every server lost power, half a second later, and was then rejected once, rightly.
**The cause was not found.** The record does not show whether the client was still searching for the entity, as in [seed 3001](outsider.md), or a copy was lost on the way to a leader.

## Crews that split and join

These were tried on real processes, by scripts that are not in the repository.

**A round added to the witness,** `split_a_crew`, moves one region's seat, empties a mate's disk, and kills a gateway and a recorder, in any order. Most also pause the world, and some then step it.
Keyed reports went through a gateway that was killed often. Two more users relabelled vehicles that circled a corner, and held 2,585 reads by name or tag, of now and of past ticks, against their acknowledgements.
All seven runs that came to a verdict held, with both audits. In two, the export was compared between both recordings and their union, and was the same to the byte.

**Twenty branches** were made from two of the killed recorders' recordings. In each, six keys were reported and removed: each had one entity and then none, and the branch's audit passed.
In ten, the keys were also seen to keep their entities. The first ten could not show that, because of [O50](bugs/O50-the-command-line-shows-no-keys.md).
One try before them failed: `628a6ef4` finds 407 violations in a recording with keys that `469945ad` made, and passes itself. Neither was released. It is inferred that `3622e707`, which changed what a region keeps of a key, is the cause.

**Seven stored worlds of format 8 were upgraded, 23 times in all.** A server was killed within 0.6 s of its start. At the first new tick, one was killed for 5 s, or eight were in turn, or all at once, or one lost its disk. Then the recorder was killed.
Twelve times, a seat had also been moved before the resume, so that a crew joined and split at once. All passed the checks of `tests/stored_checks.py` for standing and going on, and 12 of the 23 were on `c05d2169`.
Whether a kill fell within the very block that joins was not looked at.
Sixteen more tries had no verdict, by the script's errors: seven moved a seat to a server that was not running, which was rightly refused, eight misread `amend status`, and one was stopped.

## A second reader's verdicts on the tests of counters

The reader wrote none of these changes. None hides lost data or a wrong answer. Each stops asking for a recovery with no operator in one case, which `limits.md` names.

| change | verdict |
| --- | --- |
| The witness's `old_disk_in_a_power_cut` runs `trust-disk --moved`, after [O30](bugs/O30-an-old-disk-in-a-power-cut-of-all.md) | **Weaker for promise 30, and as strict for the rest.** The test changed and the product did not, so the second run of seed 90001 does not show that promise 30 holds as it was first worded. The excuse is narrow: f = 1, all lost power, the old disk still waits to rejoin after 5 s, and only servers that `baton status` names are trusted. A halt that the status does not name still fails. The round would not notice if the status named the old disk too. |
| `421108f7`: the test of a clean stop and a reboot keeps its counters on another volume | **As strict on the mechanism, for a narrower promise.** Its steps and assertions are the same. With the default counter, the old test demanded what the commit fixes: that reboot cannot be told from a snapshot of the volume. A new test plays the same steps with the default, and demands doubt, and recovery once the fourth server is back. The unit tests moved likewise, and a new one covers the data's own volume. |
| `25fc2a48`: so does `a_snapshot_is_found_out_with_no_mate_to_tell` | **Weaker, until a test was added.** No test on real processes was left in which the default counter exposes a snapshot. With the default, its steps now end in O30's halt, after a *clean* reboot, and no test showed that. |

The reader added `with_the_default_counter_a_snapshot_is_found_out_and_only_its_mates_are_to_be_trusted`, which plays the old steps. The snapshot must be exposed, the status must name just the other three, and trusting them must end the halt with no evidence.
It passes. No test is expected to fail for O30, since that counts as a limit of the design.

## The stopped player of seeds 72001, 81000 and 81003

After a halt, a `set` row stayed `sent`, and no later row was played. In each run that row's last line in the player's journal is a copy that waits for its entity.
That fits [G280](bugs/G280-a-wait-called-off-stops-the-player.md), which a reader had found and was fixing meanwhile: calling off such a wait stopped the player. The cause is inferred from that, and from the runs after its fix.

## The outsider with f = 2

Seeds 18402 and 18405 ran on four cores, where the outsider asks for eight. Under the lies and under `grind`, most regions were 0.4 to 1.7 s late.

**L3 and P7.** 256 and 163 commands were not answered while the lies lasted. In each of the four worlds that failed, the entity with most of them was traced, and was circling a corner: [O31](bugs/O31-a-late-client-never-catches-a-circling-entity.md).
That repeats in made-up time, so the few cores only brought it out. In 18405 a copy also waited for 68 ticks while its entity passed through that region four times, with no region late. The entity had turned round, so it is inferred that the wait named the wrong neighbour.

**Untried.** "A proven liar does not lead while a clean seat can" had no case. Eight pauses of 0.8 s should push the lead round the group, but after the liars it moved only once or twice.
It is inferred that such late servers bore those pauses, as in [C23](bugs/C23-a-slow-leader-among-overloaded-mates.md). So that line is unchecked for f = 2 on this code.

**Not looked into.** In the storm after each siege, groups stood for 25 s or more though the absent server was not in them. With both rogues' disks lost they needed all five others, of which the storm hit some every few seconds. No check bounds that.

## The siege of seed 18101

**L3.** 51 commands were not answered while the lies lasted. 50 were one client's, for one vehicle: [O21](bugs/O21-an-arrival-taken-for-a-refusal.md). The other was for another agency's restless entity: [G205](bugs/G205-a-wait-for-another-agencys-entity.md).

**H5.** Region 1 had stood for 12 s, and was catching up in blocks of 40 ticks. At tick 1327 it answered `Missed` to a command for an entity that had been there since before tick 1081. The next copy had its true answer 0.4 s later.
By [the region's rules](../lab/spec/region.md#3-commands) that can only have been a waiting copy whose `until` had passed, which is answered so. A client can make one: it ends a wait 70 ticks after the last word of a crossing, and dates a list up to 20 ticks ahead.
The outsider is not shown copies, and allows `Missed` only of an entity that is absent or new. So this is inferred.
Since `aeda9600` a client's wait lasts a long block beyond its list's date. The judge was not changed.

## The first runs of the long splits

These tried the rounds of `splits.py` while they were written, each with `--only`. `89dbdb8d` has no lease and no council, so a wrapper dropped `--lease` and made up the seats.
The other program was the council before it was finished, so those runs are no check of the finished one.

| program | rounds | seeds | result |
| --- | --- | --- | --- |
| 89dbdb8d | `pause_across_a_long_split` | 80000 | **broke 16, 30, 40, 41 and 46**: a group played 2,732 ticks past the pause, and the world could not be read |
| 89dbdb8d | `close_across_an_outage` | 80001, 80002 | **broke 17**, in 4 rounds of 5: the old closure undid the opening. 80001 also reported 30, since the witness took each acknowledgement for an error |
| 89dbdb8d | `split_for_long` | 80003, 80005, 80006, 80007 | held, 16 rounds |
| the council | those three, and `pause_and_step` | 80000, 80002, 80005, 80008, 80010 | **no verdict**: the witness wrote its event list in a newer form than that program read |
| the council | the same, with the list in the older form | 80000, 80008, 80010 | held, 13 rounds. Some had other rounds or fewer seconds than the first time |

`tests/test_council.py` has the six stories that showed these faults by hand. On `89dbdb8d` each of its twelve tests fails with its own fault, and on that council all passed.

**One check changed.** `pause_and_step` demanded that a pause stay at its tick, and let a group run past it in a round that cost some group its quorum. It now demands that the world become level,
and in such a round lets the pause move up by at most a lease. In any other round the pause must still stay where it was. Nobody else has read that change yet.

## The first runs of the gateway's mirror

All are of the witness, on a machine with a load of 40 to 140.

| code | seed | result |
| --- | --- | --- |
| before 964741b5 | 82601 | **broke 24**: after a split, a new watch had a region stale by one tick, and so no cursor. [The cause](mirror.md#what-went-wrong) was in the gateway |
| the same, with only another bug mended | 82601 | held, 6 rounds. That was luck |
| 964741b5 | 82602, with only `resume_a_watch`, `ask_in_a_pause`, `split_for_long` and `ask_after_an_outage` | held, 2 rounds |
| with pages listed by class | 82603 | held, 5 rounds |

## The unknown outcomes of seed 50935

On `f53ebba` this seed held with 3,107 commands whose outcome was unknown. A second run had 3,130, and each was traced in its record:

| commands | why |
| --- | --- |
| 3,000 | One batch of a flood. Two servers of its group were killed a tenth of a second after it was sent, and its regions stood still for 29 s. Afterwards each command applied, once, and before the next batch. |
| 12 | Other users' commands in the same halt. |
| 104 | Their gateway was killed, or was not back yet. The Python package also says `unknown` when it cannot connect. |
| 10 | A split left their regions, or ones that their entities were crossing to, without a quorum. |
| 4 | Their gateway was cut off with one server, while their regions ran. |

The witness had not asked any of this, which is [W46](bugs/W46-witness-excused-unknowns.md). On `f53ebba`, its runs from seed 31001 on in the table have the new check.

Two things were not as the documents said then. A gateway that is cut off gives `unknown` for a region that runs, which promise 16 does not list, though it could only hang instead.
And one that was split off with a minority for longer than `outage_s` gave its open commands up before their timeout, saying that the clock had been set back. It only seemed so on that side.

## The report of seed 12202

A server got an empty disk in a pause. 8 s after `step 20` its `/healthz` said "fetching its history" of all its four regions, and the witness of `b7cb232` wants `ok` by then.
A server says that only of a replica that has caught up and votes, so it had rejoined, as promise 33 asks. It had some 4,400 blocks to fetch, on a machine with three times as much work as cores.

Every server was `ok` 11.2 s after the step, where the present witness allows 20 s. The world had been resumed 0.9 s earlier, so the record does not show whether the history was whole before that. The seed was not run again.

## The unknown outcome of seed 44001

At speed 5, with every region on time, a `baton send set` had no outcome in 10 s. Its aircraft crossed a border every five ticks, and was frozen in one of each five.
The client tried at ticks 2104, 2109, 2114 and so on, each of them that one. At speed s a client sends only in every s-th tick (`commands/cadence.rs`), so spacing its tries unevenly cannot take them out of step.

It repeats with no fault. Of commands for aircraft that patrol over a border, 4 of 298 ended so at speed 5, 3 of 168 at speed 10, and none of 373 at speed 1. That was [G127](bugs/G127-tries-in-step-at-speed.md).

## The second run of seed 44001

After that fix, four commands of one batch ended as unknown in round 2, at speed 5, while servers were stopped again and again without a quorum. Someone who had not written the fix traced them in the record.
They were for a vehicle and its rider, which stayed in region 3. As they were sent, that region stood still for 4.0 s, made 40 ticks, and stood for 3.8 s more. About 780 ticks were due in that time.
It then caught up, and applied each once and in order, just after the gateway's 10 s had run out.

So their region had stalled, as promise 16 allows. The report is an error of the witness, which knows a stall only as a single gap of more than 5 s (`check_unknowns.py`).

## The report of seed 14202

A server got an empty disk in a pause, while two of its mates were down. So its regions stood at tick 2176, and the pause was at 2504. When the mates returned, those regions played the rest, and the server rejoined meanwhile.
The witness waited 60 s for it to say `rejoining`, while it voted and every server said `ok`. The present witness's `empty_disk_in_a_pause` had the same wait, which was [W48](bugs/W48-rejoined-on-the-way-to-a-pause.md). The seed was not run again.

## The early ticks of seed 15103

All four clocks of region 0 were 2 s fast for a second, so its ticks came 2 s early, as they may. But they went on doing so for 1.4 s after every clock was right again.
The outsider allows half a second. A subscriber that was catching up got the last six of those ticks up to 0.3 s before they were due, once that allowance had run out.

The cause is in the servers. A replica takes the highest of a mate's last eight heartbeats for that mate's clock (`group/src/peers.rs`), and so goes by a clock that was set back for 1.35 to 1.54 s more.
Meanwhile it takes its own, right, clock to be slow, and puts it forward. `b7cb232` has the same maximum. It is [C41](bugs/C41-early-after-the-clocks-are-right.md). The seed was not run again.

## The unknown outcome of seed 55012

Six servers ran only in turns, once in 0.9 s, and a `baton send set` had no outcome in 10 s. Its aircraft patrols over a border, whose regions committed in bursts up to 1.9 s apart.
Each arrival came in the same burst as the next release, two ticks later. So the aircraft was frozen for 9.3 s of the 10, in four handoffs, of which the longest took 4.5 s.

The witness knows only a single freeze or gap of more than 5 s, as in [the second run of seed 44001](#the-second-run-of-seed-44001). But promise 16 did not hold to the letter either:
the regions moved, and the aircraft was not frozen for the whole timeout. No answer was wrong. It is [G163](bugs/G163-free-for-only-a-moment.md). The seed was not run again.

## Seven failures on an overloaded machine

A second reader traced these in their records. In the outsider's failed runs, a thread waited for a core for up to 30 to 55% of the time. No seed was run again.

**Late commands (16101 to 16105).** In 16101 and 16102 every late command was for a vehicle that circles the corner of four regions, and so were 115 of 143 in 16103 and 432 of 805 in 16105. That is [G163](bugs/G163-free-for-only-a-moment.md).
Most of the others fell in stretches in which a region was 6 to 16 s behind.

**A lying leader was not replaced (16104, 16105).** In the siege of 16104, region 2 stayed in its first round under a liar for 33 s, and moved only when the lie ended. Region 1, on the same seven servers, made 40 blocks meanwhile.
Under `grind` and `hoard`, regions 4 and 5 stood for 21 and 19 s under the attackers' leaders, and so fell 23 and 32 s behind. In the siege of 16105, region 1 stood for 10 s under a liar.

A replica started its wait for a leader afresh whenever its own server had been held up for over 300 ms (`Peers::note_lag`). Under load that wait is several seconds, so it never ended if hold-ups came more often.
That is [L51](bugs/L51-a-silent-leader-among-mates-that-pause.md), since fixed for a silent leader, and it was staged on real processes. With each server stopped for 0.45 to 0.8 s at least once a second, a silent leader kept its region still for all 30 s, in 5 runs of 5.
With stops of 0.25 s for as large a share of the time, it was replaced within 3 s, in both runs. That the four halts above had this cause is inferred, since servers do not log their hold-ups.

**L3 in 16105.** Region 1 stayed 6 to 12 s behind for the rest of that siege, and each of the five commands was turned away there. Three applied 1 to 5 s too late.
The other two were for aircraft that were frozen at a border when their tries came. They applied once, but only after the three minutes of faults that followed, in which regions were often 20 s or more behind.
After their first seconds, no block of those minutes has a try of either, though some have other commands of their clients. Why was not found out.

**The other lines of 16104.** Its besieged world was interrupted at tick 1123, and the outsider never resumes a clock, so it gave up. It notes the lies only at the end of a run, so the record has none.
Judged all the same, that record has these breaches, besides those which only say that the world did not go on:

| line | breaches | what they are |
| --- | --- | --- |
| P6 | 64 | Expired commands that a rogue sent under its own key, as `flood` does. All were rejected. |
| S2 | 2 | Convictions of server 10, which was a rogue's, and had lied. |
| G1 | 13,204 | Commands that the gateway refused as `interrupted` or `unavailable`, which the outsider does not expect. None is in any block. |
| P5 | 1,912 | 1,900 of those refusals, and 12 snapshots of ticks that were yet to come. |
| G2 | 7 | GeoJSON that bore the tick that was due, which the world never reached. Each named every region as stale. |

G6 failed in its attacked world. After `bloat` that had 13,937 entities, and 54 snapshots of them all ran out of the one second that the outsider gives its gateway, while no region was much over 2 s behind.
Commands and searches worked again. That the machine was the cause is inferred.

**65006.** One search ran out of its 10 s during a flood of commands, and another just after. Every region committed in every second, so no group had stopped, and no answer was wrong.
The flood went through the other gateway, whose searches took a median of 1.3 s, against 4.3 s on this one. The machine then had 15 times as much work as cores. Why this gateway was slower was not found out.

**65007.** The groups were whole 37 s after a replacement and a resume, where the witness allows 20 s. The seats had passed after 6 s, and every region went on committing.
The newcomer logged 393 slow writes and syncs in that time, with a median of 139 ms. It is inferred that it was still fetching its history: staged, that took 42 s with syncs of 140 ms, and 10 s without.

## The missing disks of seeds 66009 to 66011

In `lose_a_disk_in_an_amendment`, each of these seeds drew the newcomer to lose its disk, and no wait before it. So the witness killed a server that it had only just started, and that had not yet made its data folder.
`give_an_empty_disk` then failed to delete that folder, and the run broke off. That is an error of the witness, [W54](bugs/W54-a-newcomer-with-no-folder.md), since mended. The self-test does not play this round.

The records were checked as far as they go. Those of 66009 and 66010 drew no complaint. That of 66011 has promise 16 broken three times, by commands that were under way when the witness gave up and killed its gateways. With the witness mended, the three seeds were run again on the same program, and held.

## A run that a suspended machine spoilt

The outsider's test failed once at `fc0e41c`, with "the warm-up is over already". The whole virtual machine had been suspended between the making of a world and its start.
The kernel's log shows that, and the clients of another world logged a step of 23.4 s in the clock at the same moment. No promise was judged, and nothing was changed.

## The first densities

These runs were made while the check of densities was written. Only the last had faults.

| code | seed | result |
| --- | --- | --- |
| a draft of e8efeb10 | 140000, 30 s | **reported 393 broken** 9 times in 438 densities |
| with G2020 mended | 1, as in the self-test | **reported 393 broken** 4 times in 278 |
| the same | 150000, 30 s | held, 334 densities |
| 281ae96e, which lacks that fix | 140005, `--seconds 60 --only none --only starve --only split`, with the mended check | **broke 393** 5 times in 1,153 densities: [G2020](bugs/G2020-counted-twice-through-a-corner.md) |

The first two were errors of the new check. One who has left for a region that the grid lacks counts where it stopped at the border, and the check looked where it was at its release, a tick earlier.
If it is accepted at once, no export shows that last step. So the check now allows any cell of the source within one tick's travel, for that one count. Both records then hold.

## Tried by hand, on real processes

| commit | promises | what was done | result |
| --- | --- | --- | --- |
| 6650d50 | 37, 53, 55 | Four servers, a recorder and a player shared a `tmpfs` that was filled three times under load, and the servers were restarted while it was full. | Held. The recorder and the player stopped with 2. Running servers went on in space that they had reserved, and stopped with 2 at a start. All 1,535 acknowledged commands and 299 rows applied once. |
| 6650d50 | 64 | With `--entities-max 3`, one agency spawned and drove a fourth vehicle into a region. | Held. The spawn was rejected, and the other waited until there was room. Another agency's vehicle crossed meanwhile. |
| 6650d50 | 50, 67 | Drafts that change two seats of a group, or give an agency two. Reads with another world's file and keys. | Held. All were refused. The drafts were refused by the command, so the servers' own check was not reached. |
| c99285a | 53, 54 | The player was killed 59 times in 1,100 rows, 300 of them retirements of moving aircraft, through freezes, kills, pauses and outages. | Held. Each applied once, and each retirement at the tick reported. |
| c99285a | 53, 54 | The player was down for 4,500 or 13,500 ticks with a retirement under way that had or had not applied, with and without a recording. | Held in all eight cases. |
| 1e0329c | 56 to 59 | A world and three generations of branches, each amended and played through kills, with riders, closures and one event list. | Held. Each branch and each Parquet export had the entities of its tick, and every row applied once. |
| a draft of 4534dae5 | 390 to 393 | `tests/wide_faults.py` on 529 regions: kills, a freeze, a liar, a restart of all and a pause, with riders, loans, namesakes, a crowded class and retirements on arrival. | Watches and names held. The pause's density showed [G1853](bugs/G1853-a-density-moved-entities-over-a-line.md). Two other runs ended early, since the test gave its liar no address. |
| 1bf2ada5, before its last rebase | 390 to 393 | The same, with 55 refusals. | Held: 236 tables, 2,580 snapshots and finds, and 3 grids. |
| the same | 390 | A killed world of format 10 was started, resumed, played at 5x, and killed again, while two callers found names. | Held: 519 finds, and the audit of 4,777 ticks. Two earlier tries never read the world. One had not vouched for the copied disks, and the other unpacked them again in the same place. |
| the fix of [S1890](bugs/S1890-a-liars-sketch-was-free.md) | P1 to P6 | A crowd of 40,000 a second, whose destination's leaders feinted, censored, were killed and were paused. | The audit held in [both runs](sketches.md#a-second-reading). The first was starved of CPU, and did not finish its crossings. |
| 686f891 | 480, 482 | A person was revoked during `SendMany`, once while reading the answers and once while not. | Held. Nothing applied later than 2 s afterwards, and no more applied than was logged. The caller sees gRPC's `INTERNAL`, with no reason. |
| 686f891 | 481 | A person with named units tried to rename, lend and board another unit, to erase a shape, to close a region, and to command while the region was halted. | Held. In the halt their own unit's order was refused too, and never applied. Their own person could board another's vehicle. |
| 686f891 | 482 | The gateway ran as another user, with the service's umask but without systemd, and root added a person. Its disk was then filled. | Held. 13 orders applied and were logged, and 29 were refused. Its files were private, and no token was in its log at the level `trace`. |
| 686f891 | 480, 482 | An expired person was imported again. The order log was deleted while the gateway ran. | Failed: G1811 and G1812. |
| 580db254 | 28, 30 | Four servers of a debug build had eight segments each. One was restarted beside a frozen mate, and then killed seven times within 1.2 s of its launch. All were killed twice. Before the second start, one old segment was damaged, one deleted and one overwritten with the next, on three servers. One disk was then rolled back. | Held, in one run. The group waited 1.7 s. Old ticks were watched and recorded right after starts with no gap, each damaged server warned, the old disk was noticed, and all 27 acknowledged entities were there once. |
| 580db254 | 28 | Three stored worlds of format 10 were each started, stopped and started again. | Held. Each matched what it had stored, and went on. |
| d861d64b | 390 to 393 | `tests/wide_faults.py`, with 57 refusals. | Held: 232 tables, 1,662 snapshots and finds, and 4 grids. |

## What no outside check tests

- **Not at all:** 62 (a busy machine makes honest leaders late) and 65 (after a fork there is no one history to replay). Simulated time and the drills cover them.
- **Only by their own tests:** 365, 395 and 500 to 506.
- **Only by hand, above:** 50's limits on seats, 64's quota of entities, 67's other world, a real full disk, Parquet, and a branch that runs for more than 3 s.
- **In part:** 6 (no invalid entity in a batch), 11 (only the drill's imitation of a power cut), 17 (runs are shorter than five minutes), 44 (no agency attacks the clock),
  51 (one retired key, and not a roster's worth), 56 (no forged recording), 61 (no stampede) and 63 (that a group goes on, and not the shares).
- **A disk in doubt:** the witness loses counters, but never beside a liar, so it does not try the fork that the quorum of 2f+2 prevents. Nor does it play a second store.
- **Bugs whose kind of fault neither checker plays:** colluders and ids that two entities have, small or full links, an impostor on a gateway's port, failing syncs,
  schedules that a liar keeps back, changes of the clock that are planned with `--at`, and a dishonest clerk at the making of a world.

## Seed 151002, with its bound of 20 s again

Every run was on a machine that others overloaded. All were with `--seconds 180`, but the fourth with 150. The last three printed what each wait was waiting for.

| code | priority | result |
| --- | --- | --- |
| before W2022's fix | usual | **reported 30 broken** in round 3, at speed 5: 32 s |
| with the fix | usual | **reported 30 broken** in round 3: 47 s |
| the same | raised | **reported 30 broken** in round 5, at speed 5: 26 s |
| 38e69494 | raised | **reported 30 broken** in round 7, at speed 5: 34 s |
| 85a79793 | raised | **reported 30 broken** in round 3: no healthy world in 60 s |
| the same | raised | stopped in round 3, once it had shown why |

Round 1, with the empty disk, passed in all six, so also once without the fix. In the last three runs every server was healthy throughout the long wait, and only the witness's own subscribers were behind.
The last also asked the servers, and none of their regions was a tick late ([W3313](bugs/W3313-the-witness-falls-behind-a-wide-fast-world.md)). The first three were not traced. The first guess was that the servers lacked CPU.
A run of `91fc6f47` beside the last one never got past round 2, where one server gave no answer. That was not traced, so there is no comparison.
