# R3605. The morning's resume was dated at tick 0

**State:** fixed

**Found by.** A tester who directed an exercise, on real processes.

**How it showed.** A resume was given at tick 169, to a gateway that had yet to hear the servers. The report dated it 00:00:00.

**Cause.** The order log took the tick of a clock that no server had confirmed, and the report believed it.

**Fix.** That of [G3159](G3159-an-expired-token-on-a-slow-clock.md): a person's write waits until the servers have told the time, and is logged after that.

**Cost.** See G3159.

**Tests.** `test_a_resume_that_waits_for_the_servers_is_dated_at_the_pause` fails on the release of format 11.
