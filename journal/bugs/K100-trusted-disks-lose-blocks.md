# K100. After `trust-disk`, acknowledged blocks were lost while every server said `ok`

**State:** fixed

**Found by.** The author of [the procedure for lost disks](../lost-disks.md).

**How it showed.** One server of four was down while the others acknowledged a spawn. Those three lost their disks, and two were trusted, as the procedure says. The group went on without the entity, and `baton status` exited with 0.

**Cause.** Trusting is safe only if at most 2f disks are lost. A table in the manual said so, and nothing checked it.

**Fix.** A trusted disk has a fence of its own. It votes only once f+1 mates have answered that they remember their votes, since any 2f+1 signers include one of those. [C801](C801-a-wide-council-loses-a-pause.md) has the council's number, and its tests.
With fewer, the group stays halted and says so. A trusted disk gives no such answer until it has rejoined by a nonce. Without that, the model loses a block when a third disk fails just after the first is trusted.

**What no fix can do.** Blocks whose every copy is lost cannot come back, and no survivor can tell whether there were any. Operators who can bear that say so with `--accept-loss`.

**Attacked.** A tester lost an entity on real servers in two more ways.

- A disk that had been put back, and was only doubtful, answered that it remembered. Now only a sure disk answers, once its mates have had their chance to expose it.
- A server that had been counted as lost came back, with the only lock on the block. Its answer freed two trusted disks, which outvoted it. Now a trusted disk prevotes a block only after f+1 of those that answered have, in that round.

Its precommits did not wait so, which was [M1000](M1000-trusted-disks-complete-an-old-round.md).

**Rejected.** Having the command ask the servers: a server's machine has no client's key. Having the server log what it heard before it was stopped: that races with the operator.

**Cost.** Format 10 has one more kind of fence, and two more messages. A trusted disk that loses its counter before it has rejoined must be trusted again.

**Tests.** `trusted_disks_do_not_replace_blocks_that_no_survivor_has_unless_operators_accept_the_loss`, `an_old_disk_is_no_survivor_for_trusted_disks_to_follow`, `too_many_trusted_disks_do_not_outvote_a_survivors_lock`, and in the model `a_trusted_disk_loses_no_block_however_many_disks_are_lost`.
