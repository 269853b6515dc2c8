# R87. A distant reader of a fast world lost its place, or never caught up

**State:** fixed

**Found by.** A second reader, attacking the fixes of [R61](R61-outlived-history-on-a-long-queue.md) and [R82](R82-new-blocks-waited-for-history.md).

**How it showed.** By attacking [R61](R61-outlived-history-on-a-long-queue.md) and [R82](R82-new-blocks-waited-for-history.md), in made-up time, at speed 10 and a round trip of 600 ms.
A reader lost 500 ticks to the trimming before it began to gain, and 120 without a window. A recorder that took 300 blocks a second fell ever further behind, and so did two readers that took turns.

**Cause.** The first window of 16 blocks and the turn of 256 were made for 20 ticks a second. And a stream that a slow caller pauses begins with that window again each time, which is every few hundred blocks.

**Fix.** Both numbers grow with the clock's speed (`pace::at_speed`). To keep the window through a pause as well was tried, and was not needed.
The reader now loses 120 ticks, or about 310 if its client is so new that it has yet to hear of the speed, and the others catch up.

**Cost.** In a fast world, up to 160 blocks are queued on a link before any has come, and a snapshot may wait for a turn of 2,560.

**Tests.** `a_distant_reader_of_a_fast_world_stays_ahead_of_the_trimming`, `a_distant_recorder_that_keeps_pausing_catches_up_with_a_fast_world`, `two_distant_readers_that_take_turns_catch_up_with_a_fast_world`.

**Attacked.** No window stalled in a paused world, across a step or among long blocks, from near or far (`a_history_is_read_to_its_end_in_a_paused_world_and_across_a_step`).
