# S900. The lab's liar took another's votes for its own, and so stopped voting

**State:** fixed

**Found by.** The simulator, in seed 10000002000930000650 at `cf6b6b27`.

**How it showed.** Region 1 stood at tick 21 for good. Server 0, a liar whose disk nothing had touched, waited to rejoin, and power cuts had put its three mates in doubt. That halt is [O30](O30-an-old-disk-in-a-power-cut-of-all.md).

**Cause.** Server 0 had just been given server 4's seat in region 0. A liar took every vote from its seat for its own, whatever the vote's edition. So when its node relayed a vote of server 4, it went on to sign with that server's sequence number.
A mate showed it such a stamp, and the node rightly took its disk for old. The servers were not at fault.

**Fix.** A vote is the liar's only if it also has that seat in the vote's edition. The seed then recovers with no operator.

**Cost.** None.

**Left.** A liar goes by the newest edition for its other choices. So once an amendment has given its seat away, it alters none of the votes that it still casts there.

**Test.** `a_lying_newcomer_does_not_sign_with_the_sequence_numbers_of_the_seats_last_holder`, which was seen to fail without the fix.

A second reader agreed that the liar was wrong, and that no judge or limit has changed.
