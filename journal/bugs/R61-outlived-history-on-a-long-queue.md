# R61. An outlived roster's history hardly moved on a slow link with a long queue

**State:** fixed

**Found by.** A second reader, attacking the fix of [R12](R12-copies-in-overload.md).

**How it showed.** By attacking [R12](R12-copies-in-overload.md), in made-up time. A reader wanted 2,000 blocks of a group that had since been changed twice, over a link that carried 50 blocks a second and queued any number.
It had 201 after two minutes, and no more after three, though it was within `keep_ticks`.

**Cause.** Each such block must come from f+1 replicas. A request had no end, so the first replica queued the whole history, and the next one's blocks waited behind it. The stream meanwhile changed replicas, and each queued it all again.

**Fix.** A subscription to a backlog is followed by `Request::Window`, which says how many of those blocks may be sent, and is raised as they come (`feed/source.rs`, `feed/pace.rs`). It holds what the link has lately carried in a second.
So a change of replica costs little, and one that has gone past the next block is always left at once. A new replica's time begins only when its first block has come through the queue.
In the same test with 1,000 blocks, the reader is at the present after 70 s, and each old block has crossed the link twice.

**Cost.** The protocol has a new request. A backlog starts at 16 blocks and doubles with every one or two round trips: 1,000 blocks took 2.0 s in place of 1.2 s at a round trip of 200 ms, and 6.5 s in place of 1.8 s at 600 ms.
An outlived roster's took 12 s in place of 4.5 s there, and 29 s in place of 9 s at f = 2. A link must still carry such blocks f+1 times.

**Tests.** `a_reader_gets_through_the_history_of_an_outlived_roster_though_its_link_queues_all_of_it`, `a_window_holds_back_the_blocks_that_were_there_already_and_no_later_ones`,
`a_history_that_nobody_wants_any_more_soon_leaves_a_slow_link_free` (which fails without the window; the first passes with the new turns alone),
`a_backlog_is_read_from_servers_that_seldom_get_the_processor`, `every_reader_gets_every_block_whatever_has_happened`.

**Attacked.** Windows that come without a subscription, late, shrinking, or with 0 or the largest number do no harm (`a_window_may_come_without_a_subscription_or_late_or_with_any_number`), and each new connection or replica starts its own. Distant readers of a fast world were broken: [R87](R87-distant-readers-of-a-fast-world.md).
