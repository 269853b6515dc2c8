# W3. Mates that restart forget an old disk's stamps, though their logs hold them

**State:** open

**How it showed.** The witness, with seed 40001, wrote a copy that was twelve seconds old back over a server's files, and restarted all its mates. The server voted without rejoining.
Ten more tries did the same. Where the mates stayed up, they exposed it. In made-up time, with one liar, a client then gets two certified blocks for one tick.

**Cause.** A start recalls only the stamps in its newest block, its lock and its logged votes (`State::recall_stamps`). One block that was committed without the server pushes it out of all three.
The argument of [C2](C2-an-old-disk-goes-unnoticed.md) does not cover this, since an honest mate has the proof on its disk.

**Fix.** None yet. A start could recall each mate's newest stamp among the blocks that it replays, or a server could log those stamps.

**Cost.** None.

**Tests.** `a_liar_and_an_old_disk_that_a_restarted_mate_has_blocks_from_do_not_fork_the_chain` is expected to fail. The witness's round `old_disk_in_place` shows it on real processes.
