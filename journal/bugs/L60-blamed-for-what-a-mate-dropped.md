# L60. A mate that had dropped the leader's messages blamed the leader for the delay

**State:** fixed

**Found by.** The simulator: at `89dbdb8d`, seed 10408440179 says "honest server 0 was deposed in calm region 1".

**How it showed.** The clock ran at ten times real time, and a liar in the group was slow to vote. Two honest mates fell one or two heights behind, which is 5 to 10 ms.
They dropped the leader's next proposals and votes, fetched the blocks 15 to 25 ms later, and then found the leader's next block 30 ms late. It had come in time.

**Cause.** There were two, and a trace of every message showed both.

- Each message for a later height was charged 3.4 KB, for the empty lists of an outline of 40 ticks. Votes have no lists, and that outline had one tick.
  So the seed's `early_bytes` of 16 KiB held four messages, where a leader that proposes ahead has up to eight in flight.
- A block that leaves out due ticks is excused if the replica missed it and f+1 have prevoted it. But a replica that drops an outline drops the prevotes with it, and the answer to its request had only the proposal.
  This does not need a small `early_bytes`: messages for more than 16 heights ahead are always dropped.

**Fix.** A leader that is asked for its outline adds f+1 prevotes (`consensus/obtaining.rs`). And a message is charged for the lists that it has (`agreement/early.rs`). Either change alone makes the seed pass.

At first every mate added them. A leader that kept its prevote from one mate then kept the lead with a lag of 5 ticks, where `a_leader_that_is_late_with_its_votes_costs_at_most_a_round_trip_and_two_ticks` allows 3.
Other mates need not add them, since a replica that has no proposal asks only once it has f+1 prevotes.

**Cost.** Up to f+1 more votes in the answer to a request that is rare. The bound on what a sender can make a replica hold is the same.

**Tests.** `a_leader_that_is_asked_for_its_outline_adds_the_prevotes_which_show_that_its_block_was_fresh` and `a_message_for_a_later_height_takes_no_room_for_lists_that_it_does_not_have`. Each fails without its own fix.
