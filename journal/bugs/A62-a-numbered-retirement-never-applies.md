# A62. A retirement that its sender had numbered never applied

**State:** fixed

**Found by.** A second reader, attacking the fix of [A21](A21-an-id-that-two-entities-have.md).

**How it showed.** A program that numbered a `Retire`, wrote it down and called `send_numbered`, as the documents had always said, got `Recalled`. It got the same for every new one, and so could retire nothing.

**Cause.** The recall of [A21](A21-an-id-that-two-entities-have.md) took over `send_numbered`, and a first sending moved to a new call.

**Fix.** `send_numbered` is the first sending again, and the call for after a crash is `send_again`. The session cannot tell the two apart by the command's ticks, since a restart in a pause leaves the tick as it was.
A program that uses `send_numbered` for both works as it did before the recall: only more than f colluders can make that retire a second entity.

**Cost.** None.

**Tests.** `a_halted_region_holds_up_neither_a_fresh_retirement_nor_the_news_that_it_has_applied`, `a_player_that_was_killed_retires_no_second_entity_with_the_same_id`.
The tests of the recall, `a_retirement_that_an_earlier_run_had_sent_retires_no_second_entity` among them, now call `send_again`.

**Attacked.** A second reader found the tests of the recall as strict as before: only the names of their calls have changed.
