# A second reader on the tests that the fixes of consensus changed

The fixes of C9 to C17, O16, L2, L3, L15 and W2 changed these. Somebody who wrote none of those changes has read each against `3c8ded8`.

| test | what changed | finding |
| --- | --- | --- |
| the scripts' harness | It searches the log from its end, and keeps signed votes by height and round. `delay` was split from `move_away`. | As strict. Two votes can share a slot only at one height and round, so every rival is still found. |
| `Halt` in `long_heights.rs` | Its liars can feign proposals, and it can stop at any place in a lap. | As strict. The older tests do not feign, and stop where they did. |
| `one_liars_refusal_does_not_end_the_round_while_a_mate_waits_for_inputs` | Its body became a helper. | The same: 200,000 bytes, 100 ms and both assertions. |
| `absurd_numbers_in_a_heartbeat_do_no_harm` | Its heartbeats have the new field, at its largest. | Stricter. |
| `commands_given_to_a_distant_leader_alone_make_ticks_late_and_do_not_depose_it` | It pins 157 ms and not 162. | Stricter, and still exact. |
| `a_leader_can_be_later_when_its_mates_are_overloaded` | It pins 270 and 590 ms, and not 340 and 740. | Stricter, and still exact. |
| `its_long_lists_then_rest_for_sixteen_times_as_long_as_the_block_was_held_up` | It said four. | As strict. It pins a constant that was changed on purpose, to the millisecond and in the same three cases. |
| the expected failures of C9, O16, L2, L3 and L15 | They lost their marks. | Their workloads and limits are the same. |
| planted: "a leader is judged in a pause" | It falsifies the new second half of the condition. | The same bug: the condition is never true. |
| planted: "votes are not repeated in a pause" | It puts the repetition off until the tick is due. | The same bug. Its test was seen to catch it. |
| planted: "timeouts stay long when a seat returns" | It moved, and names a new test. | The same bug. The old test no longer needs that rule, since its waits are now short anyway. The new one has the same limit, and was seen to catch it. |
| the outside check of leaders | A liar is excused for 12 s only after two failed laps, and for 5 s after one. | Stricter. It was 12 s after any. |

That reader changed the outside check of slow liars ([C22](bugs/C22-outsider-counted-one-height.md)), which is less strict on an overloaded machine. A third reader checked that change, and the tests of C23.

## The outside check of slow liars

**The new check was not as strict as the old one, and it hid C23, so the old one was put back.** What follows is the finding that led to that. In the record that failed, the liar led its region for all 391 judged ticks. A slow leader is promised to be replaced, so that was a real bug.
It is a known issue, and only simulated time tests it: on an overloaded machine the outside check cannot show that a slow liar is replaced.

The old check was wrong all the same. It was meant to excuse the lie on such a machine, and did so only by luck. The table gives the share of that record's ticks that each limit counts, and the check fails above 50%.
The honest regions were each judged as if a liar led them.

| a tick is excused up to | the liar | the liar, 100 and 200 ms later | the worst honest region, 0 and 120 ms later |
| --- | --- | --- | --- |
| the median honest region + 120 ms (the check of L16; that of `b7cb232` excused nothing) | 72% | 93%, 99% | 45%, 80% |
| the median + 240 ms | 38% | 65%, 92% | 21%, 45% |
| the last + 120 ms | 32% | 59%, 87% | 18%, 43% |
| the last + 240 ms (C22) | 8% | 26%, 51% | 10%, 18% |
| the last, but at most twice the median, + 240 ms | 11% | 32%, 62% | 12%, 22% |

C22's limit had no bound, since one stalled honest region excused anything. The last row mends that. The second and third rows are stricter, and pass this record.
But they fail a slow region that meets the lie at two heights (81% and 75%, against 50%), which the servers allow while C23 is open. Once it is fixed, the excuse should go altogether.

The doctor's "a liar that kept the lead" names no delay, so no tick of it is excused, before or after. For the same reason it does not test the excuse. Only the tests in `judge/lateness.rs` do.

| test in `hostile/measured.rs` | what changed | finding |
| --- | --- | --- |
| `a_leader_can_be_later_when_its_mates_are_overloaded` | Its closure became the function `stays`. It pins 60 and 290 ms, and not 270 and 590. | Stricter, and still exact. The workload is the same. |
| `a_leader_that_is_120_ms_late_is_replaced_though_its_mates_are_overloaded` | It lost its mark. | Its workload and limit are the same. |
| `a_leader_that_is_later_than_the_longest_queue_of_its_mates_is_replaced` | New, and expected to fail. | It shows what is left: 200 ms is within the pinned 290. |

## Three later changes, read by a fourth reader

| change | finding |
| --- | --- |
| The outsider's check of slow liars was put back. | `judge/lateness.rs` is again exactly what it was before C22. The two tests that went tested only the wider excuse. As the table above shows, this check can fail on a machine with several times as much work as cores. |
| `a_leader_can_be_later_when_its_mates_are_overloaded` pins 140 ms and not 290, and a fourth figure. | Stricter, and still exact. The new figure, 330 ms at queues of 170 ms, shows that C23 has moved and not gone. |
| C23's expected failure tries five queues, and its old case is an ordinary test. | The old case has the same workload and limit. The five include it, with the same 50 ms beyond the queue. The first that fails hides the rest, so the test does not show how many do. |
| The outsider makes its world again if its disks are late (W30). | It is no rerun of a failure: no server has started and nothing has been judged. The seed gives the same crowd and faults, and an error in the setup still ends the run. A setup that ends within the 2 s before the start is now made again too. |
