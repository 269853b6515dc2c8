# M92. A change of the clock that had lost on one side of a split was said to have failed

**State:** fixed

**Found by.** A second reader, attacking the fix of [M90](M90-built-on-and-failed.md).

**How it showed.** In a test that attacked the fix of [M90](M90-built-on-and-failed.md). A change of speed got to two servers, which the client then lost. The other two held a rival, and the client said that the clock was unchanged.
A second director had meanwhile built a pause on the change. That outranked the rival, and the world ran at the new speed.

**Cause.** f+1 agencies that hold a rival show only that the change itself will not be the last word. It may be in force elsewhere, or have been while the client heard nothing. Ticks may have been played by it, and the next schedule may repeat it.

**Fix.** A change that has been signed and sent is confirmed, or its outcome is unknown. The same holds for a draft that waits to be countersigned. The rule for failure is gone.

**Cost.** The loser of two changes that are made at once ends with exit code 3, where it ended with 1. It still gives the servers' reason. A stale draft is still refused before it is signed.

**Tests.** `a_change_that_has_lost_on_one_side_of_a_split_is_not_said_to_have_failed`.
`a_change_that_may_have_been_in_force_unheard_is_not_said_to_have_failed` was `a_change_has_failed_if_a_rival_has_won_but_not_if_a_later_one_was_built_on_it`. Its case of a rival demanded a failure, though the client had heard nothing for two seconds, in which the change may have been in force. It now demands "unknown".

**Attacked.** A second reader agrees that the old test was wrong. In its two silent seconds the change may have had its pledges, and a second director's next schedule may rest on it, so "nothing changed" was more than the client could know (promise 43).
The new test has the same story, and demands one exact error in both cases. No promise says that a loser must be told that it has failed: 43 speaks only of a change that is refused, and 16 of commands.
The witness takes exit codes 1 and 3 of `baton clock` alike, as "not in force".
