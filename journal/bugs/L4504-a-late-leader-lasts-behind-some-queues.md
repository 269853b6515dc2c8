# L4504. Behind some queues, a late leader keeps the lead for over half of the time

**State:** open

**Found by.** The author of a fix, who swept a test's queues.

**How it showed.** `a_leader_that_is_later_than_the_longest_queue_of_its_mates_is_replaced` allows that leader 50 ticks of 200. Of 41 lengths of queue, 8 break that bound with [the head start](../head-start.md), and 9 without it. The worst has 110 ticks, at 250 ms.

**Cause.** Not traced.

**Fix.** Charging the leader for the head start gained nothing.

**Tests.** That test passes by its choice of queues. None is expected to fail yet.
