# G1. A command from a long outage undid a later one

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A command was signed eleven minutes into an outage, and a liar kept it. After the resume it applied on top of a later command of the same client.

**Cause.** Later commands guard against one that was given up only for as long as a command can be valid, which is ten minutes. Nothing bounded how far ahead of the world a client would sign.

**Fix.** A client signs no list for a tick that is five minutes beyond one that it has seen certified, or that f+1 replicas have reached. No resume goes back behind such a tick.
That does not depend on `outage_s`, the speed, or whether any server has noticed the outage.

**Cost.** A client that has seen no block for five minutes takes a round trip more over its next command. In a world that is five minutes behind the clock, commands wait in the client, and may expire there.

**Tests.** `a_command_from_a_long_outage_cannot_undo_a_later_one`,
`nothing_is_signed_for_a_tick_that_is_minutes_beyond_what_the_world_has_reached`,
`a_new_client_of_an_old_world_commands_at_once`.

**Attacked.** Read against a resume that misses a lone lock: that is one block, which the horizon's margin covers. A command that waits in the client during a catch-up could not have been answered before the world reached its tick anyway.
