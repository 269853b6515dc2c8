# G1231. A new Python connection forgot the calls that were given up

**State:** fixed

**Found by.** Trials of [calls that are given up](../given-up-calls.md), with a relay that delayed a request and its hang-up.

**How it showed.** A program was interrupted in a removal, a `set`, a report or a drawing, connected again, and had its next write confirmed. The old call then undid that, in all four cases. A notebook does this when a cell is stopped and run again.

**Cause.** The calls that still needed a fence were kept with the connection.

**Fix.** They are kept for each address, in the whole process. A fork takes them along. Two spellings of one address still count as two gateways.

**Tests.** `test_a_call_that_was_given_up_is_refused_if_it_comes_after_any_threads_next`, with `connects_again`, which fails without the fix.
