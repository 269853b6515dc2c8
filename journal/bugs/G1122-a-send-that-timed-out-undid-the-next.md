# G1122. A `Send` that had timed out undid its caller's next command

**State:** fixed

**Found by.** A tester of the clients, on real processes. Format 9 has it too.

**How it showed.** The gateway, or the link to it, stalled for half a second. A gRPC `Send` passed its deadline, and only then did its caller send another on the same channel. That was answered as applied, and in 28 to 38 rounds of 40 the old one then undid it.
After a long stall the old one also applied over five minutes after its call.

**Cause.** The gateway read both calls at once, and each got a task of its own. The newer usually ran first. The older then issued its command, though its reset had been read: hyper looks for that only while a handler waits.

**Fix.** A single command waits once before it is issued, so a call that has been reset ends there. The commands of one connection do so one at a time, so none can overtake between that look and the issue.

**Not chosen.** To issue commands in the order of their streams. One whose body is slow would hold up all after it.

**Not covered.** A caller that sends its next command on another connection, while the old one still holds the first. A gateway cannot tell that from two callers.
An earlier batch or table is [G1123](G1123-a-batch-that-timed-out-undoes-the-next.md). A later one does not pass the turnstile. It could overtake only a call whose task stalls between the look and the issue.

**Cost.** With 200 calls in hand on one channel, 3,670 to 3,920 commands a second, against 3,700 to 3,950, in three runs each. Of two runs beside other tests, one gave 2,750 against 3,480.
On a gateway that snapshots keep busy, a tester had 37 to 55% of the rate on one channel, since each command waits for a round of the scheduler. The old command won none of that tester's 175 rounds.

**Test.** `test_a_send_that_has_timed_out_does_not_undo_the_next`, which was seen to fail without the fix. The tester's three cases pass: 0 of 40, 0 of 40, and no late command.

**Since.** The turnstile is gone: a connection's writes [run in the order of its frames](../given-up-calls.md). The test is unchanged.
