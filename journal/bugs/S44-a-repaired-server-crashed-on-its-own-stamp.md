# S44. A repaired server crashed for ever on a stamp that it had made as a liar

**State:** fixed

**Found by.** Not recorded.

**How it showed.** Frames were mutated, and signed again with one server's key. When the honest software then ran with that key, it panicked with `sequence numbers must rise`.
Mates keep a server's highest stamp for good, so no restart and no new disk would have helped. Nobody can cause it without that server's key.

**Cause.** A server that is shown a stamp which it has forgotten counts on from above it, but never from above 2^63. A higher stamp therefore stayed forgotten, and each heartbeat set the count back.

**Fix.** A number above 2^63 is taken for no sign of an old disk, since no clock gives one (`server/src/node/sequence_numbers.rs`).

**Cost.** Such a stamp hides the server's later ones, so mates cannot show that server an old disk. A key that has been in other hands should be changed in any case.

**Tests.** `a_repaired_server_gets_over_any_stamp_that_it_made_while_it_was_tampered_with`.

**Attacked.** By reading. A leap from just below 2^63 overflows nothing, and the numbers that follow it are never taken for forgotten.
