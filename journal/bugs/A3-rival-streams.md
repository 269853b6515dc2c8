# A3. Colluders halted a sound neighbour by showing its replicas different streams

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Two versions of one batch, certified at different heights and ticks, were each shown to two replicas. No proposal got a quorum again.

**Cause.** An inbox kept the first version for good, and kept batches of the losing version after a commit.

**Fix.** A replica that holds a rival of a proposed batch asks the proposer for its slice, verifies it, and follows it. Any certified continuation is a valid input.
An inbox that does not match what was committed is emptied.

**Cost.** Each such fork can still cost the region a round and its leader.

**Tests.** `a_sound_region_ticks_on_though_colluders_next_door_show_its_replicas_different_streams`, `a_sound_region_ticks_on_though_colluders_next_door_fork_their_stream_at_every_batch`,
`a_sound_region_ticks_on_whatever_branches_colluders_next_door_show_it`.

**Attacked.** By reading only: a rival slice is verified, and must continue what is consumed, before anything is dropped for it. Nothing was found.
