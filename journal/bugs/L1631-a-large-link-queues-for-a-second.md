# L1631. A large link that a crowd fills queues for a second

**State:** open

**Found by.** A model of one border.

**How it showed.** With a link of 40% to 150% of the first allowance, the mean queue is 11 to 24 ticks. The window of format 10 left 9 to 14. One agency's crowd alone does the same on a link of 25%.
A source that is late adds to that: on a link of 7%, with blocks of 2 or 4 ticks, the queue is 25 or 54 ticks, and the border is often overdue.

**Cause.** A short queue [looks like a delay](../link-or-lateness.md), so the credit begins to follow a link only once a settlement has taken 18 ticks, and is even.

**What a fix needs.** The border would have to send less for a while, and remember whether that shortened the wait. That needs more state in a checkpoint.

**Tests.** `the_queue_on_a_large_link_settles_near_the_depth` is expected to fail.
