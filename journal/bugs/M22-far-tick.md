# M22. A tick that colluders have certified early hides an outage

**State:** open

**How it showed.** A test gives a server a true certificate for a tick far ahead, and switches the rest off. The server is never interrupted, so it would play the outage through.

**Cause.** The frontier is the latest tick that has a certificate, whether or not it is due. Making one takes more than f colluders in a group.

**Fix.** None. A group that has run past a pause has such certificates honestly, and a server that ignored them would stay interrupted while the world goes on.
Nor would it keep the promise: such colluders can certify the present tick as an outage ends, which looks just like one group that was never out.
A cure would have to leave out regions that are proven corrupt, and an early tick leaves no proof. None was built.

**Cost.** None.

**Tests.** `a_tick_that_colluders_have_certified_early_hides_no_outage`, which is expected to fail.

**Attacked.** A second reader weighed ignoring proofs that are not yet due, and built nothing. It would interrupt a group that comes back beside one that has honestly overrun a pause, and so hide a moving world from it. And a resume would still need the colluders' own quorum.
