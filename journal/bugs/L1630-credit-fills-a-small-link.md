# L1630. A border's credit fills a small link

**State:** fixed

**Found by.** A second reader of a changed test, and then a model.

**How it showed.** On a link that carries 7,000 people a second, crossings queued for 33 ticks. If the first burst was longer than `open_ticks`, the border ran dry and sent it again.

**Cause.** The credit never fell below 26,000 people a second, and a border with nothing open counted as quiet.

**Fix.** The credit [follows a full link](../link-or-lateness.md) down to a 16th, and a border that was overdue is not quiet.

**Tests.** `the_credit_follows_a_link_that_shrinks_and_grows` and `the_queue_on_a_small_link_settles_near_the_depth_and_keeps_the_link_full`.
