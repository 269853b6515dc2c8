# B800. A TAK phone with a slow clock cannot be told from one with a slow link

**State:** limit

**Found by.** It is what remains of B742 and B744.

**How it showed.** A phone that is 30 s slow moves a marker 25 to 30 s after another placed it, and the move is `late`. The other way round, an event that was held up and is over 5 s older than the last is taken. `066d6f8d` does both too.
A marker that a library sends with `how="m-g"` counts as a machine's report, so a slow phone's move within 5 s of its last event is `late`. A slow phone that has sent only one event has its next misdated, if that is a greeting.

**Cause.** The two give the same bytes at the same times: see [the proof](../tak-order.md#no-rule-is-always-right).

**The answer.** Every move of a marker counts, in the order of arrival. If the stamps disagree, the thing is tagged `unconfirmed`, also where a machine's report is dropped. A greeting has no velocity, and so needs no date. See [the bridge's memory](../tak-memory.md).

**Tests.** `every_move_of_a_marker_counts_and_one_whose_stamp_disagrees_is_unconfirmed`, `a_machines_report_that_is_overtaken_leaves_its_thing_unconfirmed_until_the_next` and `a_greeting_stands_and_is_unconfirmed`.
