# K32. A true conviction was forgotten when an accuser left

**State:** fixed

**Found by.** Reading. It was the cost of [C33](C33-framed-by-a-retired-key.md)'s fix.

**How it showed.** A liar was convicted of a false block, and one of its two accusers was later replaced. The liar could then lead again.

**Cause.** A server could not tell that proof from one that a retired key had forged while it was away.

**Fix.** It logs when it verified each proof. Only an amendment that the council had enacted by then counts against the accusers (`Evidence::has_lapsed`). Proofs that formats 8 and 9 stored have no time, and lapse as before.

**Cost.** A new record in the log. A server whose clock is behind by more than it has been away can keep a forged conviction. That decides only whom it passes over as a leader.
A server or reader that first meets the proof after the change still refuses it, since it cannot know when it was made.

**Test.** `a_conviction_stands_unless_its_proof_needs_a_leavers_word_and_came_after_the_amendment`. Its late accusation used to come before the amendment, and stand for one that came after. Now both orders are played.
`a_server_whose_clock_is_behind_drops_a_conviction_that_a_retired_key_forged` is expected to fail.

**In format 11.** The council's log orders proofs and amendments, so no clock dates a proof ([convictions](../convictions.md)).
Test: `a_retired_key_convicts_nobody_through_a_server_that_was_away_whatever_its_clock_says`.
