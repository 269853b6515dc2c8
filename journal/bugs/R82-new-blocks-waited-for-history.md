# R82. Answers and snapshots waited for another reader's history

**State:** fixed

**Found by.** Not recorded.

**How it showed.** By reading, and then in made-up time. A client was reading 4,000 old blocks of a region, which took 20 s. A command that it sent meanwhile was not answered, and a snapshot of now timed out.

**Cause.** The subscription for the foremost readers never moved forward, so that a reader of the future could not draw it away. So every reader of a later tick waited until the whole history had been read.
And among the readers behind it, the first to come was served to its end.

**Fix.** It moves forward to a reader that is over 100 ticks further on, if f+1 replicas say that they have got there (`Feed::place_head`). The readers behind it take turns of 256 blocks.

**Cost.** Two round trips for each turn.

**Tests.** `a_command_is_answered_while_its_client_is_still_reading_a_long_history`, `a_snapshot_does_not_wait_for_another_readers_long_history`.

**Attacked.** A turn costs two round trips, so two distant readers of a fast world never caught up: [R87](R87-distant-readers-of-a-fast-world.md). By reading, f liars or a reader of the future cannot move the head, and at f = 0 it still waits for the readers behind it, which take its only replica.
