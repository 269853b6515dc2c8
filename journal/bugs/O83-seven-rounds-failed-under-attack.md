# O83. A group of seven failed seven rounds in a row under attack

**State:** open

**Found by.** The outsider, in seed 18822, on `a952620e`.

**How it showed.** As two agencies went from `grind` to `hoard`, region 5 committed nothing for 10 s, which broke P7. Height 890 was decided in round 7. The region then caught up, and no answer was wrong.

A tester of liars then showed the like at will. With each server paused for up to 0.7 s at a time, two silent seats stopped a group of seven for 18 to 19 s, and two wiped ones for 9 to 10 s.

**Cause.** The wait for a block is ten queueing delays in round 0, and fourteen in round 1. A delay may be 0.6 s, and the server's own pauses begin the wait afresh. Only a dead proposer was passed over sooner.

**Fix, in part.** A replica probes twice in turn. Once a quorum and the proposer have echoed both, and nothing is proposed, queues count for 0.6 s at most. A proposer that withholds its echo gets 0.6 s beyond the quorum's.
To give up on a proposer is always safe, and after f rounds every wait is full.

| three runs each | two silent | two wiped |
| --- | --- | --- |
| before | 18.0 to 19.2 s | 9.8 s |
| a withheld echo is awaited for 1.5 s, twice | 12.4 to 13.1 s | 2.9 to 3.1 s |
| for 1.5 s, once | 7.4 to 7.5 s | |
| for 0.6 s, once. Chosen | 4.9 to 6.0 s | 3.0 to 3.2 s |

With no 0.6 s for those that do echo, a lightly loaded leader lost its patience too, and two older tests failed.

**Cost.** None was seen in three runs of each in turn, on 32 cores. `starved` had 1, 2 and 4 failed rounds without the fix, and 1, 1 and 2 with it. Its handoffs' p99 was 16.8 to 17.8 s, and then 15.5 to 16.5.
In `field-stampede` it was 366 to 498 ms, and then 390 to 520, with transfers 50 ms longer. That had three failed rounds in every run but one with the fix, which had four.

**Attacked.** An echo needs no sync, and a proposal may. With syncs of 2 s, seven honest servers gave up a whole lap of rounds, and had no first block after 100 s, where it had taken 12.
So the rule now covers f rounds and not a lap, and believes a proposer that says that it is held up. See `a_leader_that_says_that_it_waits_for_its_disk_keeps_its_time_among_strained_mates`.
That block now comes in 11 to 12 s again, though round 0 was given up in two runs of three. Two silent seats cost 5.8 and 7.4 s, and two wiped ones 3.8, on a machine that was also busy with tests.

**A second silent seat** that has not echoed the first round's probes either is now given up at once. See `a_second_silent_seat_is_not_waited_for_again_in_a_busy_group`. Two silent seats then cost 1.5, 3.8 and 4.2 s.

**What is left.** A liar that says so, or that sends a proposal and withholds its block, still gets the whole wait. An honest leader on a full link looks the same.

**Tests.** `a_leader_that_proposes_nothing_while_a_quorum_echoes_is_excused_for_one_queue`. `a_leader_that_proposes_and_withholds_its_block_holds_a_busy_group_for_under_three_seconds` is expected to fail.
`a_leader_gets_more_time_while_all_mates_are_strained_but_not_for_one_hiccup` demanded 6 s for a silent leader. It now demands the same figures for one that has proposed.
