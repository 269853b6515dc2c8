# L401. After a split a leader proposed batches that it could not prove

**State:** fixed

**Found by.** Reading the shared chain as an adversary would.

**How it showed.** A newcomer to one half asked its leader for the other half's last batches, and got no answer. The honest leader was deposed.

**Cause.** The inboxes of former siblings were emptied when the split was committed, and filled again a moment later, when the old crew ended its height.

**Fix.** Batches pass with no proof only to a region that still counts their source as a sibling.

**Test.** `a_leader_can_prove_every_batch_that_it_takes_from_a_former_sibling`, in `crates/server/tests/node/chains`.
