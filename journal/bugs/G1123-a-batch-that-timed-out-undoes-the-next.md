# G1123. A batch or table that has timed out undoes its caller's next command

**State:** fixed

**Found by.** A tester who checked clients' records, in three mixed loads. Format 9 has it too.

**How it showed.** A batch passed its caller's deadline, with or without a stall of the gateway. Only then did the caller send another command, which was answered as applied. With batches of 5,000, the old one then undid it in a third to all of the rounds.
With tables of 10,000 rows, an old removal retired an entity that a later spawn had confirmed in 4 rounds of 35, and an old report stopped a truck that had since been driven in 2 of 39.

**Cause.** A batch or table is handed to the client on a thread, which goes on after its caller has hung up. A later call could be issued meanwhile. [G1122](G1122-a-send-that-timed-out-undid-the-next.md)'s fix covers only single commands.

**First fix, since removed.** Batches and tables are handed over one at a time, and a single command waits for those that are in line. Each waits once more when its turn has come, so that a call which has been given up ends there. A table is decoded before it takes its turn.

**Rerun.** Batches: 0 of 408 rounds, over gRPC and HTTP. Without that last wait it was 5 of 313. Removals: 0 of 141, with and without it.

**What that left.** Over HTTP/1, the next call comes on a new connection, and can be issued before the gateway has noticed that the old one is closed. A batch of one that was sent during a stall still won in 1 round of 58.
The old report still stopped the truck in 4 rounds of 78, and in 7 of 68 without the last wait. That is no better than before, and was not traced. A `SendMany` learns of its reset through two tasks, which leaves a short time too.

**Cost.** A command can wait while the batches and tables before it are handed over. A tester timed test builds over HTTP/1, three times each, against one that lacks G1122's fix too. A gateway with CPU to spare was as fast as before.
One that snapshots kept busy on one core took 191 to 261 batches of one command a second, against 1,098 to 1,399, and 240 to 290 small tables against 1,085 to 1,282. Beside 450 small tables a second, its slowest single command took 4.7 s, against 0.6. No call failed.
The turn is presumably held over a round of the busy scheduler. Python's calls are batches, and were not timed.

**Tests.** `a_later_call_waits_for_a_batch_that_goes_on_without_its_caller`, which was seen to fail without the turn.
`a_batch_keeps_its_room_until_it_has_ended_though_its_caller_hangs_up_at_once` now hangs up at the second poll, which is the one that hands the batch on, and also checks that a hang-up at the first takes no room.
What is left has no test: it is a race that a test cannot force from outside, so one that is expected to fail would sometimes pass.

**Attacked.** The old batch won none of 166 more rounds over gRPC. Slow, unread and hung-up callers, and those of a halted region, held no other up for over 0.4 s. That tester found the changed test as strict.
No test checks that a single command waits, or that a table takes its turn: only the scripts do.

**The rest was two bugs.** A hang-up gave nothing up in the client, so a table's rows and a `retire` stayed live, with no stall at all. And a link can delay a request together with its hang-up.

**Fix.** [A hang-up or a higher generation gives a call up](../given-up-calls.md), and the locks are gone. What remains for a caller with no id is in [the limits](../../docs/limits.md#calls-that-are-given-up).

**Tests.** `reports/given_up.rs` in the client, `calls/tests.rs` in the gateway, `test_a_table_that_has_timed_out_does_not_undo_the_next_command` and `test_a_call_that_was_given_up_is_refused_if_it_comes_after_any_threads_next`.

**What that left.** A program that gives a table up, and is killed before its next call, has told no gateway. If a link delays that table and its hang-up, it undoes a write that another machine has had confirmed meanwhile, through the same gateway or another.
That was called a limit.

**Last fix.** [Regions refuse the old write](../order-of-writes.md), and that entry has the costs and the other tests. `test_a_killed_program_undoes_no_write_from_another_machine` failed before, with `gives up first`.
