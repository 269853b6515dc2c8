# M42. A replica that had been set right went on offering a forged checkpoint

**State:** fixed

**Found by.** A second reader, attacking the fix of [M7](M7-forged-past.md).

**How it showed.** In a test of the store. A replica with an empty disk can take a forged checkpoint before it hears of the amendments ([M36](M36-reader-without-amendments.md)). If that is a low one,
the replica soon goes on from a true checkpoint. It still offered the forged one, and so was a liar's second witness for a client that did know of the amendments.

**Cause.** [M7](M7-forged-past.md) forgets the checkpoints up to a changed roster's last block. This one was above that block, or there was no block.

**Fix.** A changed roster's checkpoint in the gap is forgotten too.

**Cost.** A true checkpoint in that place is fetched again.

**Tests.** `a_changed_rosters_checkpoint_that_no_block_has_followed_is_never_offered_after_a_jump`.

**Attacked.** A second reader, by reading alone, tried a forged checkpoint with no block, and one above the last block. Both are forgotten. One at or above the new block's parent
is outside the gap, and this rule leaves it alone; that case was not tried.
