# M27. A schedule stays with its one holder if a receipt's signer is retired

**State:** open

**How it showed.** In a split, one server took a pause with the receipts of a liar and of a server that was then replaced. After the split it stayed paused alone. With the liar's word, a client may have been told that the pause was in force.

**Cause.** A retired key's receipt does not count, and one holder is too few to vouch for a schedule. The holder signs no receipt for the next change either, which has the number of its own.
So in a world of four servers that change needs the liar, or the holder must start on an empty folder.

**Fix.** None. Counting retired keys would let a liar who has them bring out any schedule that it has kept (M4). The second round that would cure M26 would cure this too, if a client were told only after it.

**Cost.** None.

**Tests.** `a_pause_that_one_server_holds_spreads_though_a_receipts_signer_has_left`, which is expected to fail.
