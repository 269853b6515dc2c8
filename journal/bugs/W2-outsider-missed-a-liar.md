# W2. The outsider excused a proven liar for too long

**State:** fixed

**Found by.** Not recorded.

**How it showed.** By reading: it would have passed [L10](L10-one-failed-lap.md), in which a proven liar led for ten seconds after one failed lap. And no forgery showed that its check of a liar who keeps the lead in a siege can fail.

**Cause.** Its judge had copied the rule from before that fix.

**Fix.** It allows ten seconds only after the second such lap within 20 s. After the first it allows 3 s, in which clean seats that were paused are heard again. Both still have 2 s more for news to spread.
The doctor has a forgery in which the leaders of a region are the liars of a siege.

**Cost.** None. The judge is stricter in that one case, and the same in all others. A lap does not fail in every run, so only some runs would show L10.

**Tests.** `a_liar_is_excused_for_ten_seconds_only_after_two_failed_laps_within_twenty`, and "a liar that kept the lead" in `every_promise_holds_and_a_doctored_record_is_caught`.

**Attacked.** A second reader found that no liar is excused for longer than before ([changed tests](../changed-tests-consensus.md)).
