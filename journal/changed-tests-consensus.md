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

That reader changed the outside check of slow liars ([C22](bugs/C22-outsider-counted-one-height.md)), which is less strict on an overloaded machine. Nobody else has read that change yet.
