# T3160. `+30M` lasted 30 months, and ordinary expiries were refused

**State:** fixed

**Found by.** A tester who directed an exercise, and one who reran the others' finds.

**How it showed.** `+30M` gave 30 months, although `+12H` was refused. So were `2200-01-01`, a workbook's date, and a time without seconds. `baton people add` and `revoke` ignored `--json`, and a change did not show the terms that it had given.

**Cause.** The library reads `M` as months. Days were taken only up to 2100, and times only as RFC 3339.

**Fix.** A while is read in any letter case, but a bare `M` is refused as unclear, in `--at` and `--start` too. A day may be any up to 9999, in any spelling, with or without a time and its offset. Every step prints JSON if asked.

**Cost.** `+6M` must be written `+6months`.

**Tests.** `test_an_ordinary_table_loads_as_a_clean_one_does` and the case of `+30M` in `test_a_table_that_is_not_understood_is_refused_with_the_cause` failed without the fix. `a_time_may_follow_any_spelling_of_a_day_and_its_zone_is_never_dropped` and `a_while_is_read_in_any_letter_case_but_a_capital_m_is_unclear` have the spellings.
