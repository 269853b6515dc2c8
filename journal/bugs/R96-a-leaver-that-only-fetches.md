# R96. A leaver with an empty disk never heard that it could go

**State:** fixed

**Found by.** A sweep of the simulator.

**How it showed.** In seed 2000086002054 a server was still catching up in a region 15 s after its seat there had passed to another. The region itself was sound.

**Cause.** The server lost its disk while the seat was changing hands. It asked for its mates' heads, had two replies from before the change ended, and so asked no more.
The first commit of the new roster is sent to a leaver once, and it missed that. From then on it only fetched, and mates answered nothing of a leaver's but a request for their head.
So it kept a replica with no state, and reported it as stalled, until a restart.

**Fix.** A leaver's fetch is answered with the head too, which shows it that its roster is closed (`State::on_message`).

**Cost.** None. A leaver could already ask for the head as often as its share allows.

**Tests.** `a_leaver_that_has_missed_the_end_of_the_change_is_shown_it_when_it_fetches`, and the seed.

**Attacked.** A second reader traced the seed to the same cause independently. `a_leaver_with_an_empty_disk_that_missed_the_end_of_the_change_gives_up_its_replica` plays all of it, with the leaver retired and then seated again, and fails without the fix.
A leaver that sent 2,100 fetches in 100 frames got at most one head for each frame and no block, and the region kept its pace (`a_leaver_that_floods_a_mate_with_fetches_gets_a_head_for_each_frame_and_no_block`).
The answer is charged to its agency's share for history, and a key with no seat left is not a contact at all.
