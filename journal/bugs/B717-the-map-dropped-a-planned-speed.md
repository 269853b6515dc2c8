# B717. The map's Pause called off a planned speed without asking

**State:** fixed

**Found by.** A tester of the map, in Chromium.

**How it showed.** After `baton clock speed 5 --at +25s`, Pause and Resume dropped the plan in silence.

**Cause.** The gateway's clock told only of planned starts and pauses.

**Fix.** It has `speed_changes_at_unix_ms`, which the page shows and asks about.

**Cost.** None.

**Tests.** `test_the_page_asks_before_a_pause_calls_off_a_planned_speed`.
