# R86. A cancelled fetch's late answers gave the next an old checkpoint

**State:** fixed

**Found by.** Not recorded.

**How it showed.** By reading, and then in made-up time. A client asked for the checkpoint at tick 50, gave that up, and asked for the newest. It was given tick 40's, though every server had tick 80's.
A snapshot was still right, since it replays the blocks after its checkpoint.

**Cause.** An offer did not say which question it answered, and the first from each server was taken. A late "that is gone" also counted as a server's answer, so three of those let a liar's offer win.

**Fix.** An offer repeats the question's `at_most`. A refusal that names an oldest tick which is not after the wanted one is not about this fetch, and is ignored.
A late "I am catching up" still counts, since it does not depend on the question.

**Cost.** `Response::Checkpoint` has one more field.

**Tests.** `late_answers_to_a_cancelled_fetch_do_not_give_the_next_an_old_checkpoint`.
In `nobody_waits_for_the_offer_of_a_replica_that_is_down_or_has_refused`, the refusal named tick 0 as the oldest, which no server would answer. It now names one after the tick that is asked for.

**Attacked.** A second reader finds the changed test as strict: it still fails if refusals are not counted. A store names an oldest tick only if that is after the wanted one, so no honest refusal is ignored.
