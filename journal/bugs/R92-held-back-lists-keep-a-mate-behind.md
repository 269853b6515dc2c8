# R92. A leader that held back its long lists kept one mate behind for good

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 10084014018 server 8 was up to two seconds behind in one region for as long as a liar led it. The region itself went on.

**Cause.** Since [R9](R9-replica-stays-behind.md) a replica that has asked for a long block's inputs waits for them, for up to 1.5 s at f = 2, so that they cross its link once. The leader's answers did not come in that time.
The replica waited in full, fetched the 16 blocks that it had missed in a fifth of a second, asked the same leader for the next block's lists, and waited in full again.

**Fix.** The fetch that follows a long wait tells whether the link was its cause. If it is answered within 0.25 s and a round trip, later waits end after 0.25 s, until some fetch is slower (`group/src/shortcut.rs`).
A first design tried a fetch after 0.25 s without such evidence, and backed off if that was slow. Even those few second copies left a replica on a full link 45 ticks behind, in R9's tests.

**Cost.** A link that fills up while waits are cut short carries one block twice. A liar still gets the first wait in full, and one more each time that it is asked for blocks and is slow with them. No format changes.

**Tests.** `a_leader_that_holds_back_its_long_lists_keeps_a_mate_waiting_in_full_only_once`, `a_mate_that_is_slow_to_answer_a_fetch_costs_one_long_wait`,
and for full links `a_replica_whose_fetches_are_slow_too_waits_in_full_for_every_block`. In the seed the first long wait comes as before, and the next is cut short.

**Attacked.** At f = 1 and 2, liars gave an honest leader long lists and voted always or by turns, while its link or a mate's carried between 0.6 and 2.1 MB a second. The fix deposed no leader.
With the shortcut never opening, two of the three tests fail. With it always open, all three do.
