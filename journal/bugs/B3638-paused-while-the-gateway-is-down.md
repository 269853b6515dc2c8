# B3638. With the gateway down, the clock's panel goes on saying "Paused."

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** It said so while the world ran. At 1280 by 800, with a card open, a refused pause is also below the fold.

**Cause.** `ClockControls` shows the last status that it had, however old.

**Proposed fix.** Mark the clock as unknown while there is no contact, and bring a refusal into view.

**Tests.** `test_a_page_with_no_gateway_does_not_say_that_the_clock_is_paused` is expected to fail. No test shows the fold.
