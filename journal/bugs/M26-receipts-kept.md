# M26. Receipts that were signed in a split can be completed long afterwards

**State:** open

**How it showed.** Two servers signed receipts for a pause while the rest were off. Over a minute later a liar added its own, and a world at tick 1,520 was paused at tick 60.
A resume goes on from there, so the regions wait for as long as the liar did. It breaks the promise that the clock never changes the past.

**Cause.** A quorum's receipts convince a server however late they come. That is what makes a confirmed change last (M8) and spread (R4).

**Fix.** None. The liar could instead have given its receipt to one of the two at once, and then a client was told that the pause is in force. To every other honest server the two runs look the same
until it hears from that one, which may be down. So refusing late receipts loses a confirmed change in the one run, and taking them allows this in the other.
A cure needs a second round, in which a quorum either confirms a schedule or gives it up. It has not been built.

**Cost.** None.

**Tests.** `a_pause_that_two_servers_took_while_they_were_cut_off_cannot_be_brought_out_later`, which is expected to fail.
