# S5. A client waited for blocks that no server had

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** After all four disks had been replaced too quickly, every server told a client that it was catching up. In a
paused world that never ended.

**Cause.** A server assumed that a mate has whatever is owed.

**Fix.** The backfill notes what each mate says about a gap. Clients are told that the ticks are gone once every mate has refused,
or 2f have and the others have given nothing for 10 s. That verdict is never taken back, so no liar can keep a client waiting. The
server goes on asking, and serves the blocks if they do come.

**Cost.** None beyond that of [S16](S16-giving-up-on-a-gap.md).

**Tests.** `history_that_no_server_has_is_an_explicit_error`,
`blocks_and_checkpoints_that_every_mate_lacks_are_soon_given_up_and_still_asked_for`.

**Attacked.** By reading only. One server's `Trimmed` while the holder is down misleads no client, which needs a quorum of them.
