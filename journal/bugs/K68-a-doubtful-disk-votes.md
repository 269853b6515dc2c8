# K68. After a power cut, an old disk that nothing exposes votes before it has rejoined

**State:** limit

**Found by.** A reader of the list of promises.

**How it shows.** All four lose power, and one comes back without its last votes, which no mate had received. It catches up, and then casts doubtful votes at that height.
A disk that a counter or a mate has exposed never votes.

**Why no fix exists without a second store.** Compare a power cut that comes just before that server's last flush. Every disk is then whole, and all four hold the same bytes as in the first case.
Promise 217 says that this group goes on by itself. Rejoining takes a block, and a block takes votes, so some disk must vote before it has rejoined. It does so in both cases.

**What limits the harm.** Such a vote counts only among 2f+2, and [the model](../old-disks.md) finds no fork with a liar besides.

**Considered.** A doubtful server could hold its vote until it hears a second mate in doubt, since one such vote alone never completes a quorum. That would silence only votes that count for nothing.
And a group would halt if one of two doubtful servers restarted after the other's nonce was committed. Not built.

**Test.** `after_a_power_cut_an_old_disk_that_no_mate_knows_of_rejoins_before_it_votes`, which is expected to fail.

**In format 11.** Status, the audit and the log say of two votes "signed twice: a lie or an old disk", and a pardon lifts the conviction. Honest mates make no evidence of a doubtful vote.
Test: `after_a_power_cut_an_old_disk_that_no_mate_knows_of_casts_only_doubtful_votes_until_it_has_rejoined`.
