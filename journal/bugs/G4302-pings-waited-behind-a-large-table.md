# G4302. A large table on a narrow link ended as unknown, since its pings waited behind it

**State:** fixed

**Found by.** A tester of [the order of writes](../order-of-writes.md), before that was released.

**How it showed.** A restarted feed sent 40,000 rows over 1 Mbit/s, and 8,888 were `unknown`.

**Cause.** Its rows were overtaken by its last run's, and waited to hear from it. Its pings shared a connection with the rest of the table.

**Fix.** Once a ping has taken a second, Python sends the next on a connection of their own.

**Cost.** One more connection for such a program.

**Tests.** `test_a_ping_that_is_stuck_behind_an_upload_is_followed_by_one_on_another_connection`.
