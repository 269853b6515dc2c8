# G40. A flood that keeps a gateway's queue full holds up new connections

**State:** fixed

**Found by.** A second reader, attacking the fix of [G9](G9-idle-connections.md).

**How it showed.** One process on loopback kept opening connections, and held 12,000. Of 20 new requests with a token, 18 took 2 to 7 s, one 21 s and one 36 s.
With a hard limit of 1,024 files, 4,000 idle connections were enough for a wait of 30 s. Python gives up after 10 s.

**Cause.** Each stranger had its place for two seconds ([G9](G9-idle-connections.md)), so the system's queue moved slowly and filled. The system then drops the attempt, and the caller tries again ever more slowly.

**Fix.** Once newcomers have been kept waiting for two seconds, strangers from the machines that have at least the average number of them keep their places for only 0.1 s. That lasts until ten seconds have been calm.
A short burst changes nothing, and a far machine that has no part in the flood keeps its two seconds. In the same two floods, a request took at most 0.1 s and 1.6 s, and Python, which connects twice, 0.1 s and 3.2 s.

**Cost.** In a flood, a caller on a flooding machine, or behind the same proxy, must show its token within 0.1 s, or may have to try again.
The door lets in at most ten strangers a second for each place. With 1,024 files and 12,000 connections the queue still overflowed, and the longest wait was 8.5 s.

**Tests.** `test_strangers_who_far_outnumber_the_places_do_not_shut_out_one_who_has_a_token`, `a_flood_that_goes_on_is_hurried_and_a_machine_that_has_no_part_in_it_is_not`.

**Attacked.** Four processes kept 24,000 connections going, on a very busy machine. All of 20 requests with a token were answered: within 1.5 s with 16,384 files, and within 7.3 s with 1,024.
