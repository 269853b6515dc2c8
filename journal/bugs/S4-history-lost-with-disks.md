# S4. Replacing disks or servers in turn lost the kept blocks

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Four servers were replaced, each when the last was called whole. A recorder that was well within `keep_ticks`
could not go on, since no server had its ticks any more.

**Cause.** A new disk votes first and fetches the recent history afterwards. No status told of that.

**Fix.** A replica's status says `lacks_history` until the blocks and checkpoints are fetched, and those checkpoints are written.
`ReplicaStatus::trouble` (`protocol/src/health.rs`) is now the one definition of a replica that can be counted on, for `/healthz`,
`baton status` and `baton amend status`. [S16](S16-giving-up-on-a-gap.md) says when a server stops waiting.

**Cost.** A replacement takes 30 to 50 s at 36 regions, where it seemed to take 6. The status has new fields.

**Tests.** `disks_that_are_replaced_in_turn_as_their_status_allows_take_no_history_with_them`,
`health_takes_a_seat_a_quorum_within_reach_and_the_history`,
`one_replica_that_cannot_be_counted_on_is_named_and_makes_the_exit_code_3`,
`a_changed_group_is_whole_only_when_it_can_count_on_every_member`.

**Attacked.** On real processes a second reader sampled `/healthz` before the start, in a pause, at the speeds 0.1 and 10, and
with new disks. It never flapped.
With failing disks and power cuts all the while, 2,000 seeds of `server/tests/disk_faults` replaced a disk whenever all were well, and lost no tick.
