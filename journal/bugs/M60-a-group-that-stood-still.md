# M60. Kept receipts can still be used while some group stands still

**State:** open

**How it showed.** It is what the fix of [M26](M26-receipts-kept.md) leaves. A liar has a quorum's receipts for a pause, from an earlier split. One group is off from before the pause's time, and the rest run on.
When it comes back the liar shows it the receipts, it pledges, and the world is paused at the old tick. In a paused world a kept resume can be brought out likewise.

**Cause.** The group has not gone on without the schedule, so by its own blocks the schedule is in time.

**Fix.** None for the group as a whole is possible while one group suffices to confirm a change. It might as well have pledged in time, told a client and then lost power, and the others must then follow it however far they have run.
Refusing by the wall clock was weighed: a server that pledged alone before the power cut would then hold up a group that needs its vote, and it cannot be freed, since the liar and a server that is away may hold a quorum with its pledge.
Asking every group would end both, but then one group that is down would keep the clock from being changed.

By reading, there is one more way. A pledge that is given up is not taken back. So a liar who cuts off one honest server as it pledges, and another just as the region passes the first one's horizon, keeps a quorum of pledges.

**Cost.** None.

**Tests.** `a_group_that_was_off_is_no_way_to_bring_out_a_pause_whose_receipts_were_kept`, which is expected to fail.

**Attacked.** By reading, a server that pledges and then loses its disk is as good to a liar as one that is cut off. A server that was off alone is no use to it, since it pledges only once it has caught up.
