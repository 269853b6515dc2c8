# M95. A server that has lost its last seat may not hear that it has one again

**State:** open

**How it showed.** In long-storm seed 3000084000004, server 1 still held an old schedule 15 s after the healing, though it had a seat. The others had all gone on, and the audit found no breach.
The seed passes at `6650d505`, where it may simply take another course.

**Cause.** By the log and by reading. Server 1 had been cut off. It learnt that its only seat had passed to another 44 ms after the others had enacted the next amendment, and it never learnt of that one.
A server with no seat has no contacts (`choose_contacts`), so it closes its links and nobody can tell it.

**Fix.** None has been tried. Since [M110](M110-a-seat-for-a-retired-key.md) `baton amend` signs no amendment that seats a retired key, so only one that was signed through the library can do this.
The likely fix is that the clerk refuses it too. The simulator and `seat_storms.rs` would then have to stop drafting such amendments, which changes their seeds.

**Cost.** None.

**Tests.** Expected to fail: `a_server_that_has_lost_its_last_seat_hears_that_it_has_one_again`.
