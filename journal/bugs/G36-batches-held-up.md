# G36. One caller can hold up every other's batches

**State:** fixed

**Found by.** A second reader, attacking the fix of [G10](G10-memory-of-a-request.md).

**How it showed.** With the command token, twenty connections each announced a batch of 32 MiB and sent none of it. Another caller's empty batch got no answer.

**Cause.** A batch took its share of the memory for batches ([G10](G10-memory-of-a-request.md)) before its body came, and kept it until its answers were read.
A `SendMany` call that was not read also kept any turn that it had been waiting for, and 256 idle calls kept out all others.

**Fix.** A body takes memory as its bytes come, from a part of its own (`intake.rs`), and one of up to 256 KiB never waits for that. One body at a time may go beyond it, so that bodies cannot all wait for each other.
Then one rule: whoever has kept the gateway waiting for 5 s gives up what it holds, once somebody else is waiting for it. That ends a body that trickles, a call that sends nothing, and a call whose answers are not read.
A call waits for its turns in a task of its own. Answers that are ready behind a slower batch now keep their share too, which they did not.

**Cost.** Only when the gateway is at a limit: a slow sender is refused as `exhausted`, and a reader that stops for 5 s loses its answers, and is told `unknown`.
Batches still go in order, so a caller that really sends thousands of large ones delays others' large ones, by up to 5 s for each that it leaves unfinished. Callers with one token cannot be told apart.

**Tests.** `test_batches_that_never_come_do_not_hold_up_another_callers`, `a_body_that_trickles_is_refused_only_once_another_needs_its_memory`, `bodies_that_outgrow_the_memory_together_all_come_in_turn`,
`answers_that_are_not_read_are_kept_until_another_caller_needs_their_memory`, `a_call_that_sends_nothing_gives_its_place_to_one_that_is_waiting`.

**Attacked.** Forty callers each sent 31 MiB of a batch and stalled. Another's small batch was answered at once, and ones of 1 and 8 MiB after 7 s.
That is a wait in a queue among holders of one token, who could cause as much with real batches, and no hang.
