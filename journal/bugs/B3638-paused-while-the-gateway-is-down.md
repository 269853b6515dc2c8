# B3638. With the gateway down, the clock's panel goes on saying "Paused."

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** It said so while the world ran. At 1280 by 800, with a card open, a refused pause is also below the fold.

**Cause.** Not traced. It is probably the outcome that [B3635](B3635-old-outcomes-stay.md) keeps.

**Proposed fix.** Mark the clock as unknown while there is no contact, and bring a refusal into view.

**Tests.** None. There was no time to write one.
