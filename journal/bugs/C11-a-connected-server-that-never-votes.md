# C11. A halted group waits out the round of a server that is connected and never votes

**State:** open

**How it showed.** In a script, as what is left of [C9](C9-slow-when-a-liar-relents.md). One server sends heartbeats and no votes, and a liar votes against every block. If the liar relents in the mute server's round, the group waits that round out.
It takes more than f faults for the whole halt, and nothing is lost. A liar that plans can get the same, by withholding a vote in each round.

**Cause.** The wait for that server's proposal grows without bound.

**Fix.** None exists while rounds follow each other. Take the same group with the mute server honest, but with a disk that takes some unknown time T to sync, and the liar never really relenting. That is only one fault, so the group must commit, which needs the slow server's vote.
Its mates see the same in both groups until that vote comes. So for every T there must be a round in which they wait longer than T for it, whatever the liar says meanwhile, or the liar could say it in every round.
A liar that relents at the start of that wait has already cast its votes in that round, or has no proposal to vote for. So the group takes T to go on.
Only a second round that ran beside the waiting one could avoid that, and Tendermint's locks do not allow it.

**Cost.** None.

**Tests.** `a_group_with_a_connected_server_that_never_votes_goes_on_within_three_seconds_when_its_liar_relents` is expected to fail.

**Attacked.** A second reader could not refute it. It shows that some wait must grow without bound, and not how fast, so the half minute could be traded for a slower recovery on a very slow network. A server that is honestly slow could now say so in its heartbeats, but a mute liar could say the same.
