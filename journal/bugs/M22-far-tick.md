# M22. A tick that colluders have certified early hides an outage

**State:** open

**How it showed.** A test gives a server a true certificate for a tick far ahead, and switches the rest off. The server is never interrupted, so it would play the outage through.

**Cause.** The frontier is the latest tick that has a certificate, whether or not it is due. Making one takes more than f colluders in a group.

**Fix.** None exists against such colluders. Take two runs in which every other group is off for an hour. In the first, one sound group goes on throughout, and the others must catch up unasked when they return.
In the second everything is off, and the world must wait. But that one group has colluders, who sign the hour's blocks as the others return, and say that it has been moving. Nothing in a signature tells when it was made,
so the returning servers get the same bytes in both runs, and must do the same. f+1 colluders are enough, since they set their group's time, and are f+1 witnesses.

**Tried.** Servers ignored proofs of ticks that were not yet due, which would at least stop colluders who act once and then leave. The expected failure passed, but an honest world broke:
a group that came back beside one that had run past a pause stayed interrupted for good, at tick 40 with 1,640 due. Nor could the agencies have resumed it, since a resume must not go behind any region's certified tick (O3). It was undone.

**Cost.** None.

**Tests.** `a_tick_that_colluders_have_certified_early_hides_no_outage`, which is expected to fail. `a_group_that_was_out_alone_catches_up_beside_one_that_has_run_far_past_a_pause` is what the attempt broke.

**Attacked.** A second reader weighed ignoring proofs that are not yet due, and built nothing. It would interrupt a group that comes back beside one that has honestly overrun a pause, and so hide a moving world from it. And a resume would still need the colluders' own quorum.
A third tried to refute the proof, and could not. f+1 colluders cannot sign blocks alone, but as f+1 witnesses they set their honest mates going, who then sign with them.
The proof needs colluders who are there when the others return. For those who act once and leave, as in the test, there is only the failed attempt.
