# M90. A change of the clock was said to have failed, though a later one was built on it

**State:** fixed

**Found by.** A second reader, attacking the fix of [M23](M23-refusal-not-final.md).

**How it showed.** In a test. A client submits a change of speed, and its links fail for two seconds. The change comes into force, and a second director adds a pause to it.
The client sends its change again, is refused, and says that the clock is unchanged. The world runs at the new speed.

**Cause.** A refusal that named a later number counted as final ([M23](M23-refusal-not-final.md)). But each schedule repeats the one that it was made from.

**Fix.** After a later number the outcome of a submission is unknown, as it already was for a draft that waits to be countersigned.

**Cost.** A change that two others overtake between its signing and its arrival ends as unknown. A stale draft is still refused before it is signed.

**Tests.** `a_change_that_may_have_been_in_force_unheard_is_not_said_to_have_failed`.
The last line of `one_server_can_neither_refuse_a_schedule_nor_confirm_it` demanded the wrong answer, and now demands "unknown".

**Attacked.** That changed line is as strict as before. A rival of the same number still counted as a failure, which was [M92](M92-lost-on-one-side.md).
