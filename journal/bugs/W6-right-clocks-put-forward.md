# W6. Right clocks were put forward, and a tick was committed early

**State:** fixed

**Found by.** The outsider.

**How it showed.** The outsider's seed 9421 broke P4, and so promise 40, on a very busy machine: one tick in 137,386 came 1.6 ms early. One seat of its group had a clock that was 2 s fast.
In a script with such a seat, and round trips of 24 ms that were all spent on one way, a tick came 10 ms early.

**Cause.** A replica takes a mate's clock to be its best heartbeat plus half the shortest round trip. Under load that is too high: queues make the ways unequal, and the quickest heartbeat is seldom part of a quick round trip.
A replica put its clock forward when 2f+1 mates seemed to be ahead. With one fast clock, it was enough to misjudge the other two.
The record does not hold the estimates, so the script shows that this can happen, and not that it did. The hold of a precommit (O16, O17) is ruled out by reading: it ends only 1.1 s after the vote, and the clock was not changed in that run.

**Fix.** A clock is put forward only if it is certainly slow: 2f+1 mates' heartbeats bear a later time than it showed when they arrived. No delay can bring that about for a right clock. One that is slow is corrected as before.

**Cost.** A clock that is slow by less than the way from its mates, plus 2 ms, is now left alone. That replica is late by as much, so 100 ms at a round trip of 200 ms.

**Tests.** `lopsided_round_trips_and_one_fast_clock_commit_no_tick_early`, `a_clock_that_is_certainly_slow_is_put_forward_by_the_way_here_too`.

**Attacked.** A leader's clock was made slow by up to and just over the way from its mates, at round trips of 10 to 200 ms. It was never deposed (`a_distant_leader_whose_clock_is_slightly_slow_is_not_deposed`).
So its whole group bears the cost: at 200 ms it was seven ticks behind the clock, where it had been five.
