# G738. Rows timed out for waiting their turn, so a large fleet never appeared

**State:** fixed

**Found by.** A tester of size and time, and a tester of the clients.

**How it showed.** 500,000 new keys had 30,000 entities after ten rounds. 40,000 of 60,000 spawns with keys ended as `unknown` in a sound world.

**Cause.** The timeout was a fixed deadline. Every step went to the back of one queue, so all keys were half way when it came, and were then forgotten.

**Fix.** A batch's timeout begins anew whenever one of its rows has got on, or waits for a region that is taking the client's commands. Keys that are half way go first.

**Cost.** An overloaded call can take five minutes longer before its rows are `unknown`.

**Tests.** `a_fleet_gets_its_entities_though_that_takes_far_longer_than_the_timeout`.
