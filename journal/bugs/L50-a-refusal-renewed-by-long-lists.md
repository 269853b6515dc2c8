# L50. A liar renewed an honest replica's refusal for good, with long lists

**State:** fixed

**Found by.** A second reader, attacking the fix of [L41](L41-refusals-in-turns.md).

**How it showed.** By attacking the fix of [L41](L41-refusals-in-turns.md). As in [L37](L37-a-refusal-that-renewed-itself.md), an honest leader's link to one mate was slow for ten seconds, and a liar seemed distant to the other two.
The liar pretended to refuse too, and gave the leader alone long lists. The region was still 0.6 to 1 s behind when the test ended, 90 s after the link had mended. Before L41 it recovered in 4 s.

**Cause.** A pretended refusal keeps a replica refusing for 20 s, and the liar had two ways to begin those again. Its refusal was noted anew at any height that the replica had meant to refuse, but had missed.
And the heights that waited for the liar were charged to the loan, which so stayed used up. When the 20 s were over, one list that held up one height was enough to start the next 20 s.

**Fix.** A height that a replica has refused because of the loan, and in vain, is not charged. If the replica is seconded, it goes on refusing for as long as such heights lag.
So only heights that it did not hold up itself fill the loan, and long lists cannot keep that from being repaid. A mate's refusal is noted only while the replica refuses nothing,
so that a height which it merely missed does not prolong the 20 s.

**Cost.** A loan is now repaid while its replica refuses, by a twelfth of that time. The mates that do not refuse charge those heights as before. No format changes.

**Tests.** `a_liar_cannot_renew_a_refusal_with_long_lists_once_a_slow_link_has_mended`. It fails without either half of the fix.
A search found 324 variants of L41's leader that break the bound if no refusal is seconded. With this fix each falls within it.

**Attacked.** Some 700 variants of L40's and L41's leaders, with f-1 accomplices at f = 1, 2 and 3, were each played while a mate restarted, a mate was held up, or the world paused. None broke the bound, though one came within a tick of it
(`no_restart_or_pause_lets_a_leader_whose_mates_refuse_in_turns_break_the_bound` keeps two). At f = 3 nearly all fell within a second, so that says little. A charter cannot have f = 0.
With f liars that pretend to refuse and give long lists, and with a pause or a restart, no honest leader was deposed at any of those sizes, and the lasting lag ended about 20 s after the link had mended.
