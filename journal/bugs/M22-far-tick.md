# M22. A tick that colluders have certified early hides an outage

**State:** fixed

**Found by.** The review of `b7cb232`, as a suspicion. Who then showed it is not recorded.

**How it showed.** A test gives a server a true certificate for a tick far ahead, and switches the rest off. The server was never interrupted, so it would have played the outage through.

**Cause.** The frontier was the latest tick that has a certificate, whether or not it is due, and every server kept it and passed it on. Making one takes more than f colluders in a group.

**Fix.** A server neither keeps nor passes on a contact's proof of a tick that is not yet due. If the contact hosts that region, the proof counts as a sign that the world is there now, and wears off after `outage_s` like any other.
So colluders who act once and leave hide nothing, unless honest servers of their group have committed the tick too. An earlier attempt only ignored such proofs, and a group that came back beside one that had run past a pause stayed interrupted for good. That neighbour now sets it going when it asks.

**Why the rest cannot be closed.** Take two runs in which every other group is off for an hour. In the first, one sound group goes on throughout, and by promise 45 the others must catch up unasked when they return.
In the second everything is off, and the world must wait. But that one group has colluders, who sign the hour's blocks as the others return, and say that it has been moving. Nothing in a signature tells when it was made,
so the returning servers get the same bytes in both runs, and must do the same. f+1 colluders are enough, since they set their group's time, and are f+1 witnesses.

**Cost.** A group that is cut off for `outage_s` beside one that has run past a pause now reports an interruption until it hears from it, as it does beside any other.

**Tests.** `a_tick_that_colluders_have_certified_early_hides_no_outage`, `a_group_that_was_out_alone_catches_up_beside_one_that_has_run_far_past_a_pause`, `a_group_that_was_cut_off_catches_up_beside_one_that_has_run_far_past_a_pause`.

Expected to fail: `colluders_who_keep_showing_a_tick_that_they_have_certified_early_hide_no_outage`.

**Attacked.** A reader tried to refute the proof, and could not. f+1 colluders cannot sign blocks alone, but as f+1 witnesses they set their honest mates going, who then sign with them.
A second reader planted both halves of the fix as bugs, and the tests caught them. Ignoring a host's early proof makes the expected failure pass, and leaves both neighbours of a group that is ahead interrupted. By reading, a third group is set going by its neighbours' word that they move.

**Closed** by [the council](../council.md), which replaced the design that is described above. Tests: `colluders_who_keep_showing_a_tick_that_they_have_certified_early_hide_no_outage`. What the proof above leaves is now bounded by a lease, and stated as a limit: `colluders_can_have_at_most_a_lease_of_an_outage_played`.
