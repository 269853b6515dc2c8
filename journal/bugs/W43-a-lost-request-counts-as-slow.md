# W43. A spell of lost requests turns off the repeats for the next

**State:** fixed

**Found by.** A second reader, attacking the fix of [C34](C34-repeats-on-a-slow-link.md).

**How it showed.** By attacking the fix of [C34](C34-repeats-on-a-slow-link.md), in a script. A replica was two answers behind, a liar was silent, and its group waited.
Its requests for the first blocks were lost for 2 s or more, and then those for the rest. After the second spell it waited up to 5.6 s, which is 32 timeouts.
Without C34's fix that was 1.4 s, and with no repeats at all 3.1 s.

**Cause.** An answer's time is measured from the first request. So a prompt answer to a repeat counts as one that took the whole spell, and is remembered for eight times as long.
Two honest mates answer the same repeat, so more than f seem slow. Repeats are then put off by twice the spell, and each request is given 16 timeouts.

**Fix.** An answer that comes within a timeout of a repeat is taken for the answer to that repeat, and does not count as slow (`Requester::on_answer`).

**Cost.** On a link that really is slow, an answer that happens to come just after a repeat is not counted, and the next one is.

**Tests.** `a_replica_whose_requests_were_lost_twice_soon_asks_again`.

**Attacked.** On a steady slow link the next answer was not counted either: see [R91](R91-answers-in-step-with-the-repeats.md).
