# M95. A server that has lost its last seat may not hear that it has one again

**State:** fixed

**Found by.** The simulator.

**How it showed.** In long-storm seed 3000084000004, server 1 still held an old schedule 15 s after the healing, though it had a seat. It had been cut off, and learnt that its only seat
had passed to another 44 ms after the others had enacted the next amendment. It never learnt of that one. A spare that is given its first seat was just as deaf, unless a client told it.

**Cause.** A server with no seat had no contacts (`choose_contacts`), so it closed its links and refused its new mates.

**Fix.** A server with no seat takes every seated server for a contact. Nobody else's contacts change, and a link takes both ends' wish. So a retired key gets no link, as before,
until an amendment seats it. Its new mates' greeting then tells it of that. Meanwhile it heeds no news of the clock, and penalises nobody for speaking of a region that it does not host.
The clerk could have refused such amendments instead, as `baton amend` [does](M110-a-seat-for-a-retired-key.md). That would not have helped a spare, and the storms could have tried less.

**Cost.** A server that runs with no seat dials each seated server with a higher id every two seconds, and is turned away before the handshake, which is not logged.
So its first link to such a server can come two seconds later than it did. No format changes.

**Tests.** `a_retired_server_has_no_link_until_it_is_seated_again_and_then_hears_of_that` and `a_spare_hears_of_its_first_seat_from_its_new_mates` fail without the fix.
So does `a_server_that_has_lost_its_last_seat_hears_that_it_has_one_again`, whose seed takes the same course until server 1 loses its seat, and tells it of the next 1 ms later.
`a_server_with_no_seat_that_is_turned_away_dials_seldom_but_gets_its_link_once_it_is_wanted` runs real sockets.
The older tests in `changing_seats.rs` relied on a spare being deaf until a client told it. They now cut it off until then, so that they take the same course.

**Attacked.** One agency's servers could keep an honest offer of the amendment waiting: [M116](M116-one-agencys-offers-fill-the-line.md). A spare that has run for longer than `outage_s`, and missed a schedule, takes its seat and that schedule.
By reading, a retired key that a spare takes for seated can tell it only of amendments, which is within [M36](M36-reader-without-amendments.md), and a spare that knows none of its new contacts still needs a client.
On real processes such a spare was given two seats by `baton amend`, lost its disk and that amendment with it, and was healthy 3 s after its restart with no client to tell it.
The changed tests in `changing_seats.rs` and `pledges.rs` have the same steps, times and assertions as before.
