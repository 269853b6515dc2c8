# M1834. A branch could seat a key that another branch was replacing

**State:** fixed

**Found by.** Two tests of `tests/test_amendments.py`, which failed once [replacements became promises](../successors.md).

**How it shows.** One branch replaces a server whose key has leaked, and the successor does not start there. A second branch that shares the keys gives the old key its seats.

**Cause.** The marks `keys/changed-…` were written only for servers that were retired.

**Fix.** They are also written for a server whose seats are all promised.

**Tests.** `test_a_second_try_gives_no_seat_to_a_server_that_the_first_has_replaced` and `test_a_second_try_gives_no_seat_to_a_server_whose_heir_does_not_fit`.
