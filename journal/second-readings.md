# Second readings of format 12's other changed tests

A reader who wrote none of them asked of each whether it plays the same fault and demands the same promise. The verdicts are from reading, unless a run is named.
[The order of writes](order-of-writes.md#the-second-reading), [the head start](head-start.md#the-second-reading), [the spreading of entries](spreading-entries.md#the-second-reading) and [quiet links](quiet-links.md#the-second-reading) have their own.

## Looser

| what | verdict |
| --- | --- |
| The simulator's time for slices ([L2303](bugs/L2303-two-backlogs-outlast-the-judge.md)) | The old limit was wrong, since the simulator itself charged more than it allowed. But the new one went by an estimate, in every seed that has sketches, whether or not the time was charged. It is now the lesser of that estimate and what a server has really been charged since the healing. [The figures](#the-time-for-slices) are below |
| `test_a_second_header_makes_nobody_a_commander` ([T3321](bugs/T3321-a-second-header-makes-commanders.md)) | It had lost the case `Name,Unit`. It has both of its old cases again, each with the exact list of people, and they pass |
| The seeds of [L2301](bugs/L2301-a-closing-snapshot-did-not-come.md) and [L2302](bugs/L2302-a-late-pause-fails-the-closing-reports.md) | The seeds, takes and symptoms are the same, but **they no longer play their faults**, and they fail only by those symptoms. Twelve takes of each passed every check. Both bugs are open with no test that shows them. That cannot be mended without new seeds, and none was sought |
| The gateway's `mirror/tests/wide.rs` | A wide watch may call an entity gone whose owner it names as stale. That promise [was withdrawn, with its reason](one-rule-of-ownership.md#promises-that-changed), and the manual says so. The seeded test allows no other `gone`, and the rest is as strict |

## The time for slices

All 50 takes of L2303's seed pass every check. In 31 the world is not far behind, recovers within 2.6 s, and gets no more time. In the other 19 it recovers in 16.9 to 19.0 s, of which the simulator has charged one server 16.0 to 18.1 s.
So the charge alone is over the old limit of 15 s, and all else takes about a second. Of 100 neighbouring seeds, one got more time, and was charged 16.8 s of its 18.4. All of those passed.

Such a world now has 7.5 s beyond its charge, where any other has 15 s. A product that makes needless slices gains nothing beyond the estimate.
It is still looser in one way: in such a world, a stall elsewhere that ends while the busiest server is still being charged goes unnoticed.

## As strict

| what | why |
| --- | --- |
| The tests of R3314, R3315, R3600 to R3604, R3606, B3151, B3320, G3312, K67 and T3614 | They lost their marks as expected failures, and demand the same or more |
| The player's test in `injects.rs` ([F3323](bugs/F3323-a-players-test-raced-its-servers.md)) | The wait comes before the first run. The fault is the lost answer, which is played and judged as before |
| `late_recorders.rs` | Three tests have a lease of 10 s, since servers now keep more with a long one. Each still waits until the ticks are really gone, and its assertions are the same |
| `left_behind.rs`, and the tests with `Resident`, `Lock` or `Time` in them | Only a helper or a type has changed |
| Three assertions on constants | Two have moved or been renamed, and the proposal's lead has a tighter one |

## Documents

No other promise in the manual, the README or `lab/promises.md` was weakened. What the fixes of R3315, R3601, B3318, B3320 and T3321 leave had no line in the known issues, and has now.
Only T3321's remainder has a test that is expected to fail.
