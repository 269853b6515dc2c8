# W4. The outsider took a true conviction for a false one

**State:** fixed

**Found by.** A run of the outsider that failed.

**How it showed.** Seed 9402 broke S2 on a very busy machine: "server 11 was convicted, and had done nothing". The drill's report shows that server 11 was the leader that it told to `seize`, and that it did so 502 times.

**Cause.** Where a region's leader lies, the judge guessed who that was from the builders of the ticks that were due then. That region was six seconds behind the clock, and server 11 was not among them.

**Fix.** The record names the one server that the drill's report does. That is stricter, since the guess also excused every honest leader of those ticks.

**Cost.** Records from before this cannot be judged again.

**Tests.** "a server that is convicted before anyone has lied" in `every_promise_holds_and_a_doctored_record_is_caught` shows that the check can fail. No test makes a region fall that far behind.

**Also.** In the next run of that seed the doctor missed "a gateway that gives up on a healthy world", since that world had not kept up during any single command. The forgery now also makes every block punctual, and is caught in that record. The judge is unchanged.

**Attacked.** A second reader found the change [stricter](../changed-tests-exit-codes.md) than the guess.
