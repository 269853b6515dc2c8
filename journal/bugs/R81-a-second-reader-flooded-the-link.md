# R81. A reader of old blocks stopped its client's streams on a slow link

**State:** fixed

**Found by.** Not recorded.

**How it showed.** In made-up time. One client read a region at the present, and also from 1,000 ticks back, over a link that carried 50 blocks a second.
After 150 s the servers had sent 150,000 blocks, and both readers had all but stopped.

**Cause.** Readers behind the foremost had rules of their own. A replica that sent fewer than 100 ticks a second was left after 400 ms, and the next was asked for the whole history again.

**Fix.** Those rules are gone. Such readers use the same kind of subscription as the foremost, without races, and so its window ([R61](R61-outlived-history-on-a-long-queue.md)) and its inquiry. Both readers are at the present after 86 s.

**Cost.** While old blocks fill a link, new ones queue behind them: by up to 13 s in that test. A silent replica is left after 0.6 s, not 0.4 s. The second subscription may take the first's replica, which then loses a round trip.

**Tests.** `old_blocks_cross_a_slow_link_once_though_another_reader_is_at_the_present`.

**Attacked.** A reader of old blocks beside a live one was run at speed 10, with round trips of up to 600 ms and a caller that pauses: see [R87](R87-distant-readers-of-a-fast-world.md). When it takes the first subscription's replica, the requests leave in the right order.
