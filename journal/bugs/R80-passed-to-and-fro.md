# R80. A liar and a replica without the history stopped a reader for good

**State:** fixed

**Found by.** Not recorded.

**How it showed.** By reading, and then in made-up time. The reader's first choice said how far it was and sent no block. The next seat was honest, but had trimmed or not yet fetched the tick.
A third replica had it, and was never asked.
Seed 76009287 showed it with no liar: a reader of trimmed ticks went to and fro for two seconds between a server that had just restarted and one that refused. A snapshot of now waited behind it, until its own ticks were gone.

**Cause.** The reader left the liar for the next seat, which refused. A stream without a replica takes the one that ranks best, and that was the liar again.

**Fix.** Once a replica has been given up, the seats keep taking turns after a refusal or a lost link too (`Inquiry::next_in_turn`), until a block is punctual.

**Cost.** None.

**Tests.** `a_liar_and_a_replica_that_lacks_the_history_cannot_pass_a_reader_to_and_fro`, for every pair of seats. The seed is in `seeds_that_once_failed_pass`.

**Attacked.** Two honest replicas could still do the same to a distant reader: [R90](R90-passed-between-two-refusals.md).
