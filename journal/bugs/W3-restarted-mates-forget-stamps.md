# W3. Mates that restart forget an old disk's stamps, though their logs hold them

**State:** fixed

**Found by.** The witness.

**How it showed.** The witness, with seed 40001, wrote a copy that was twelve seconds old back over a server's files, and restarted all its mates. The server voted without rejoining.
Ten more tries did the same. Where the mates stayed up, they exposed it. In made-up time, with one liar, a client then got two certified blocks for one tick.

**Cause.** A start recalled only the stamps in its newest block, its lock and its logged votes (`State::recall_stamps`). One block that was committed without the server pushed it out of all three.
The argument of [C2](C2-an-old-disk-goes-unnoticed.md) does not cover this, since an honest mate had the proof on its disk.

**Fix.** With each heartbeat a server logs every mate's newest stamp, and each new segment repeats them (`Node::log_stamps`). So they outlast a restart, however long that mate has been down.
A crash can still take those of its last moments, unless a lock or a vote rests on them. A copy that is as young as that is C2's case.

**Cost.** A new entry in the log, of about 110 bytes for each mate, five times a second, and at most as many checks of a signature.

**Tests.** `a_liar_and_an_old_disk_that_a_restarted_mate_has_blocks_from_do_not_fork_the_chain`, `an_old_disk_is_found_out_by_a_restarted_mate_however_long_it_was_down`.
The witness's round `old_disk_in_place` shows it on real processes.

**Attacked.** By reading: power cuts, `trust-disk`, amendments, pauses and wrong clocks. Only a stamp that the server's own key has signed is believed, a server signs only with a number that is on its disk,
and a new key is a new server, so no needless rejoin was found. Restarting the mates no longer rids a server of a stamp that a thief of its key has made: it needs a new key.
A test then found that a liar can use the flushes of its stamps to hide an old disk whose clock is behind: [C31](C31-an-old-disk-behind-a-slow-clock.md).
