# M41. A decoy in a recording vouched for a forged past

**State:** fixed

**Found by.** A second reader, attacking the fix of [M7](M7-forged-past.md).

**How it showed.** A recording had one true header of the present roster, with spoilt changes, and then a chain that retired keys had forged. Another had a false genesis,
and then a forged checkpoint. The timeline, on which exports and branches rest, gave the forged entities in both. The audit and the chain of custody report any spoilt entry.

**Cause.** Two readers chose different entries. The one that finds how far a recording is vouched for took a region's first state and first chain, and checked only the last certificate.
The replay skipped whatever failed its check, and took the next.

**Fix.** Both choose by the same code, `Lineages`. The replay is given only a region's first state, and its blocks as far as each follows the one before.
If one of these is spoilt, the timeline ends there.

**Cost.** A recording with a block that is repeated or out of place is exported only up to that block. No recorder writes one.

**Tests.** `a_true_block_vouches_for_no_forged_chain_that_is_recorded_after_it`, `a_forged_checkpoint_cannot_hide_behind_a_false_genesis`.

**Attacked.** A second reader, by reading alone, tried a second first state, a block before any state, and a true block after a break in the chain. Both readers drop each of them alike.
