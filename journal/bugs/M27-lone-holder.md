# M27. A schedule stayed with its one holder if a receipt's signer was retired

**State:** fixed

**Found by.** A second reader, attacking the fixes of [M8](M8-resume-lost.md) and [R4](R4-servers-disagree.md).

**How it showed.** In a split, one server took a pause with the receipts of a liar and of a server that was then replaced. After the split it stayed paused alone. With the liar's word, a client may have been told that the pause was in force.

**Cause.** A retired key's receipt does not count, and one holder is too few to vouch for a schedule. The other signers had forgotten it within seconds.

**Fix.** That of [M26](M26-receipts-kept.md). Behind every holder there are now f+1 honest servers of one group that have logged a pledge, and repeat it until it is settled. That group cannot change its seats without one of them.
Mates follow a pledge even if up to f of its receipts are of retired servers, and a holder adds its own pledge in place of a retired one.

**Cost.** That of M26. One retired key can stand in for one receipt, beside f+1 of keys that are in use.

**Tests.** `a_pause_that_one_server_holds_spreads_though_a_server_that_pledged_has_left`, `a_server_that_has_pledged_alone_is_followed_though_a_receipts_signer_has_left`,
`a_lone_holder_pledges_in_place_of_a_liar_that_has_left`, `a_pause_that_one_server_holds_spreads_though_a_receipts_signer_has_left`.

The last was the expected failure, and could not pass as written: it first asserted that the lone server holds the pause, and receipts alone no longer make a holder. That line is gone, and the demand that all agree is the same.
The first test has a lone holder, and demands that its pause spreads.

**Attacked.** With more than f of the receipts' signers retired, the server that had pledged held up its region: see [M71](M71-a-pledge-that-nobody-can-follow.md).
Its changed test is [as strict](../changed-tests-exit-codes.md) as before.
