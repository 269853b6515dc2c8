# A67. A command that one of two entities with an id has rejected can still apply to the other

**State:** open

**How it showed.** By attacking [A63](A63-a-halted-region-holds-up-a-recall.md), in made-up time. A `Set` went to the real entity's region, whose leader sat on it, and then to where a forgery had been retired.
The client reported `Retired`, and the first copy applied afterwards. It takes more than f colluders to make the forgery, and a command that has gone to both regions.

**Cause.** A client takes an entity's answer for the only one. After a `Retired` it reads the other regions that had a copy only up to that answer's tick (`review` in `client/src/commands.rs`).
By reading, the same goes for a forgery's other answers, so one command could also apply to both. Only a retirement goes to one region at a time, and only `Session::send_again` reports one too early ([A66](A66-a-rejected-retirement-applies.md)).

**What was tried.** After a `Retired`, the client read each other region until its copy had expired. That passed the test below and all the session's others.
But in an honest world, a command for a retired entity that had left its first region then took 101 ticks instead of 3. With a short timeout or few ticks a second it would end as `unknown`,
against promise 16 and with no fault at all. It also did nothing for the other answers, so it was taken out.

**What is left to try.** Waiting only for the copies that have had no answer would cost honest users little. It would not stop a lying leader from including an answered copy again.
A whole fix needs regions to void the copies of every command that misses its entity, at a record each, and would end chases in several regions at once.

**Tests.** Expected to fail: `a_command_that_is_answered_retired_does_not_apply_to_the_other_entity_afterwards`.
