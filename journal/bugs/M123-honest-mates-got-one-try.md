# M123. One lost answer from each honest mate left a slow liar as the only one that was asked

**State:** fixed

**Found by.** A second reader, attacking the fix of [M118](M118-a-liar-gives-blocks-slowly.md).

**How it showed.** By attacking [M118](M118-a-liar-gives-blocks-slowly.md). In its test, the honest mates' answers were lost for the first second after the cut. The server then took 32 s to catch up, as it had before that fix.

**Cause.** A replica that was far behind gave each mate one fresh try, and no other until it was level.

**Fix.** It does so again after 24 timeouts, and then after twice as long each time (`CatchUp::forgive_if_due`).
So a liar keeps its place for a time that depends on how long the honest mates were failing, and not on the cut.

**Cost.** A mate that never answers wastes one request's wait on each of those tries.

**Tests.** `honest_mates_whose_first_answers_are_lost_are_asked_again_beside_a_slow_liar`, which fails without the fix. It shares its steps with M118's test, whose faults and limit are as they were.

**Attacked.** By reading only, and nothing was found. A liar can neither put off a fresh try nor bring one on, and the doubling cannot overflow in any real time.
