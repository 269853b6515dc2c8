# B1021. Engines that are named in Chinese were crowded out of a sample by number plates

**State:** fixed

**Found by.** A tester of the bridges' fixes.

**How it showed.** Of 20 vehicles named "消防车" and a number, among 5,000 named like "KXD 412", a sample of 500 kept 2. It came with the fix of G1020.

**Cause.** That fix counted a word's length in characters. A word of Chinese, Japanese or Korean has two or three, so it was no longer than thousands of plates.

**Fix.** The length is in bytes again. To pass over attributes that are no text is enough for G1020.

**Cost.** A plate of three Greek or Cyrillic letters counts as much as "Engine", as it did before G1020's fix. That is a case of K17, which a tester showed on real processes. [K17](K17-named-cars-crowded-out-engines.md) says what was tried.

**Tests.** `test_a_sample_keeps_engines_among_cars_that_are_named_by_number_plates`, whose case in Chinese was seen to fail without the fix.
