# C2. An old disk goes unnoticed, and with one liar the chain forks

**State:** fixed

**Found by.** The review of `b7cb232`.

## How it showed

A server that was restored from a copy voted without rejoining, and signed twice. With one liar and one mate cut off, a client got two certified blocks for one tick.

## Cause

Mates did not remember a vote beyond the quorum, nor after a restart those in their own lock. A flush and a second restart hid the rollback.
And a server voted once any 2f mates had answered, which may be f liars and f that had missed its last votes.

## Fix

- Each mate is shown the newest stamp that it has sent, checked or not. A start recalls the stamps in the lock and in the logged votes.
- The gaps in the log's sequence numbers count as forgotten, until every replica has forgotten its votes.
- After 2f answers, a replica waits up to 0.8 s for the other mates' heartbeats.
- A folder that was copied is known by a file's time of birth (`store/copies.rs`), and its server rejoins. `baton trust-disk --moved` is the way out when many were moved at once.
- A counter off the volume exposes a snapshot. Where it is lost, the server's vote counts only among 2f+2: see [old-disks](../old-disks.md).

## Why it was thought to be unfixable

Take servers A, B, C and D, and a rollback that leaves no trace on D's machine, such as a snapshot of its volume. In one run, A, C and D commit a block while B is cut off. They must be able to, since B may be dead.
Then C is cut off, D is rolled back, and A lies by acting as if that block had never been. In another run nobody lies: C is dead, and A, B and D were all stopped or cut off meanwhile, and come back whole.
B and D have the same disks, clocks and messages in both runs. In the second they must commit with A, so they do in the first, and that is a fork. For larger f, read A, B and C as f seats each.

Four ways round this fail. Having more servers record a vote before it counts does not help, since B may be dead. Clients and neighbours that hold the first block may be cut off with C.
The time that has passed is the same in both runs. Rejoining after every start would halt the second run, and every group after a power cut.
For one such disk it takes 3f+2 seats with quorums of 2f+2, and each further disk takes one more of both. Or it takes a counter in hardware that cannot be set back.

The argument holds only if the second run must go on by itself, and if nothing but the disk tells the two runs apart. The counter tells them apart, unless the power has failed. Then the second run waits for an operator.

## Cost

A server that starts while a mate is down votes 0.8 s later. A copied folder rejoins, and more than f of them halt their group until the operators act.
The data folder has one more small file, written at each start, and the log has one more kind of fence.

## Tests

All of `crates/server/tests/servers/rollbacks.rs`, `a_replica_waits_a_moment_for_the_mates_that_have_not_answered` and `moving_every_server_to_a_new_volume_at_once`.

**Attacked,** before there was a counter. The fences and the anchor were read against a power cut at each step, and no honest start looks like a copy, though a rotten anchor does, which costs one rejoining.
`trust-disk --moved` took a backup without a word, and now warns while the server is still stopped.

## A second reader's verdict on what was left

The argument stands where a snapshot includes every store that the server has: its machine is then exactly one that was only stopped. But two cases were counted under it that are not such.

- **The default put the lasting counter on the data's own volume,** and so did the service on most machines. To stop, snapshot and later put that volume back is the usual restore, and the counter vouched for it.
  A server can see that the two share a device. Such a counter now exposes an old disk, and vouches for none. The price is that a clean reboot then costs what a power cut does.
- **A machine that was put back with its memory never read its second store again,** and overwrote it, though that was outside the snapshot. Each flush now reads it first, past the kernel's cache, and the server stops if it is ahead.
  The cost of that read was not measured, and no real machine was rolled back.

The new tests are `a_counter_on_the_datas_own_volume_…` (two) and `a_process_that_is_put_back_with_its_memory_is_stopped_by_its_second_store`.
The test of a clean reboot, `a_snapshot_is_found_out_with_no_mate_to_tell` and the counter's unit tests keep their faults and assertions, with the counter on another volume.
