# Reviving a group that has lost more than f disks

**Problem.** A server with an empty disk votes only after its group commits its nonce. With more than f
of them the group has no quorum to do that, and halts for good. Some server must be told to vote anyway.

**Options.**

- *Trust every lost server.* The obvious thing to do with the first `trust-disk`, which took no regions.
  It is unsafe. Of four, let B, C and D commit a block that A missed, and let B have only its lock. If C and
  D are both trusted, they and A are a quorum that has never heard of that block.
- *Copy a survivor's lock to the trusted servers.* That needs a new message or file, and a way to know
  which survivor's is the newest. Not built.
- *Trust only k − f of the k lost.* Chosen. A trusted server is then just one of the f faults that the
  protocol already bears, and the rest rejoin by their nonces. It needs no new protocol. But a server sits
  in many groups, which may have lost different disks, so `trust-disk` now takes regions.

**Measured,** with four real processes, four regions and 200 ticks a second, so that a kill lands in the
middle of a vote. A recorder ran throughout. The machine was busy with builds.

| what was done | runs | healthy again | audit passed |
| --- | --- | --- | --- |
| two disks lost, one trusted | 15 | 15, in 1.0 to 5.1 s | 15 |
| the same, with the two survivors killed as well | 15 | 15, in 1.0 to 1.9 s | 15 |
| three lost, two trusted, the survivor half a second behind | 4 | | 0: every region forked |

In 13 runs of the second kind, a lock was restored or a block proposed again. `/healthz` is refreshed once
a second, which is the grain of those times.

**Wrong guesses.** I expected evidence against a trusted server to be rare. It appeared in 12 of the 15
runs of the first kind, since the survivors still hold its votes for the halted height. The procedure now
tells operators to expect it. I also expected a fork to show in `baton status`. In the run that I looked
at, all four servers said `ok` and held no evidence, for none of them had the lost branch. The recording did.

**Found by reading.** `trust-disk` on a disk that had never been flushed wrote serial 1. The first mate to
show a stamp from before the loss would then have exposed it as old, and undone the trust. A blank disk now
takes its serial from the clock, as it does at a start.

## Why trusting k − f disks is safe

*Why the first row is safe.* A committed block has 2f+1 signers. Before signing, each wrote the block to its disk as its *lock*, which
binds it to vote for no other block at that height. At most 2f are lost, so a survivor has that block, even if no one logged the commit and
only a client saw it. The voters are now exactly 2f+1, so every quorum includes that survivor, and it will
vote for no other block at that height. Trust one server more and a quorum could form without it, which is why a trusted server follows the survivors. A survivor
with a lock on a block that was never committed does no harm: the group commits that block, or moves on.

*Why the second is not.* The lost servers were a quorum by themselves, and may have committed blocks that
the survivors never saw; no one can prove that they did not. With `--accept-loss` the group would then commit other blocks at
those heights, which is a fork. An entity that it had released would be in two regions, its neighbours'
streams may never match again, and its borders are severed if the fork is found. The servers may never find it,
and all say `ok`: only a recording or a client that saw the lost blocks can tell. If `baton status` shows
the survivors at an earlier tick than a recording or a client has for that region, expect exactly this.
Unless the exercise can bear that loss, end the world instead: `baton export` the recording's last tick, and
spawn those entities in a new one.
