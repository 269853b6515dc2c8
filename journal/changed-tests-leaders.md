# A second reader on five changed tests

The fixes of L10, C7, L1 and A7 changed tests that had passed. Somebody who wrote none of those changes has read each against `b7cb232`.

| test | what changed | finding |
| --- | --- | --- |
| `a_liar_may_lead_for_ten_seconds_once_a_whole_lap_has_failed_twice_and_its_blocks_were_taken`, which ended in `has_failed_and_its_block_was_taken` | It plays two late heights and not one. The heights that it expects went from 202, 2 and 3 to 202, 3 and 4. | As strict. All three are still exact. The two controls moved by the one added block, and the amnesty ends with the same tick. L10's own test covers a single lap. |
| `liars_may_lead_for_a_while_once_one_has_ended_two_heights_after_a_whole_lap`, which said `a_height` | It plays two heights. | As strict. Its four cases and their verdicts are the same. Neither test has two laps that are more than 20 s apart. |
| `every_timeout_grows_with_the_round` | The mates have voted in every earlier round. | Its assertion is the same. The old story had them appear in round 40, which C7 rightly takes for a return, so it was wrong. It says nothing of seats that come and go, for which timeouts must still grow in the end. |
| the outside check of leaders | Its copy of the order of proposers skips a step that leads back within f changes. | As strict. The order only counts the cases in which the promise was put to the test. The demand that no proven liar leads is untouched. It still excused a liar after one failed lap, and so would have missed L10, until [W2](bugs/W2-outsider-missed-a-liar.md). |
| the outside check of refusals | It expects `GuestsFull` where a guest's agency is over its quota, and that those guests are set down. | As strict. It demands one exact reason as before, and now an exact event for each such guest and for no other rider. |
