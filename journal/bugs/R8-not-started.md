# R8. A running world was called "not started"

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** More than f clocks were slow or lied in the first seconds of a world, and a command was refused as `not_started`. Simulator seeds 40077953, 40141580, 40141909 and 91000253 showed it.

**Cause.** The phase came from the client's estimate of the time alone.

**Fix.** A refusal takes 2f+1 servers of every group that stand by their own clocks, as in [O2](O2-now-misses-writes.md). And the clock is never taken to stand before a tick that the client knows to have been played.
The simulator's judge now holds every refusal against what the regions have certified.

**Cost.** Under such clocks a command may wait two seconds, and then end unsent as `MayBeRunning`.

**Tests.** `a_world_that_has_answered_a_command_is_never_said_not_to_have_started`,
`two_slow_clocks_do_not_make_a_new_client_call_the_world_not_started`.

**Attacked.** A second reader checked the judge: it excuses `MayBeRunning` where it had excused every refusal, and under more than f slow clocks, where the answer is true. The new rule had one gap, [O11](O11-outdated-pause.md).
