# R63. A paused reader stopped another in an outlived roster's history

**State:** fixed

**Found by.** Not recorded.

**How it showed.** By reading, and then in made-up time. One client had two readers of 9,000 blocks of a group that had since been changed twice. One was paused at the start, and the other stopped for good after 8,192.

**Cause.** The client remembers 4,096 doubtful blocks for each replica, from the oldest that any reader needs, and forgot the newest when there were more.
The paused reader kept the old ones there. Once all four replicas' shares were full, no further block could get a second witness.

**Fix.** When a share is full, blocks go first that every reader that is not paused has read (`feed/doubts.rs`).

**Cost.** A reader that was paused for that long has its witnesses send their blocks again. Blocks that have been read are now remembered until there are 4,096, which was the limit before too.

**Tests.** `a_paused_reader_does_not_hold_up_another_in_the_history_of_an_outlived_roster`.

**Attacked.** By reading only, and nothing was found. A liar fills only its own share, and a block that is forgotten only has to be sent again. While a reader is still waiting to be placed, the newest are forgotten first, as before.
