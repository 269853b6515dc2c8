# M2141. After many failed rounds, each silent proposer holds the council up for seconds

**State:** open

**Found by.** The simulator, in take 30 of seed 10000003000000183009 at `7cecf088`. No other of 91 takes showed it.

**How it showed.** The world was still interrupted 15 s after a storm of 77 s had healed. Its regions had caught up with their lease, and its council had decided nothing. Nothing was lost.

**Cause.** A proposal is awaited for 300 ms more in each round, up to 9 s, whatever the rounds before had failed of. The storm had taken one height to round 24.
The operators vouched for the disks after 3 s. One seat then waited 7.5 s in that round, for a proposal whose polka it lacked. The next proposer was a liar that could not vote, and would have been awaited for 7.8 s.
So the council was slow, and had not stopped. The run ended before that second wait did.

**Not fixed.** Each of these changes when a seat votes, which also decides when it gives way to an [overdue change](../unlock.md). So each needs that rule's checks again. None was built.

| thought through | what it would do |
| --- | --- |
| Give up on a proposal once every quorum has a seat that has prevoted for nothing | It saves the first wait here, and not the second. |
| Pass over a proposer that is silent or asks to rejoin, as regions do | It saves the second, unless the liar only keeps its proposal back. |
| Count only the rounds since the server started | Seats would wait for different times, and the hasty ones would fail rounds that need their votes. |

**Tests.** `a_dead_proposer_holds_up_a_council_for_under_three_seconds_after_many_failed_rounds` is expected to fail. It also demands that the council does go on.
