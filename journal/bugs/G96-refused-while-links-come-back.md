# G96. Just after an outage, a command was told `unavailable` without waiting for its servers

**State:** fixed

**Found by.** A test that failed once on a busy machine.

**How it showed.** `test_a_gateway_that_outlives_an_outage_goes_back_to_where_the_world_stopped` failed once on a busy machine. All four servers were listening and the gateway said that the world was interrupted,
but a command got `unavailable` in under a millisecond. The log shows two links up, and the other two 2 and 7 ms later.

**Cause.** f+1 servers show an interruption, and it takes 2f+1 to refuse a command for it. The client waits two seconds for those, but not at all if more than f of a group's links are down.
Each link is dialled again at its own moment, so they always are for a while.

**Fix.** For two seconds after any link has come back, the client waits for the others too. The test that failed is unchanged.

**Cost.** While the clock stands still and a group is out of reach, a server whose link comes and goes can delay that `unavailable` by two seconds. One that stays silent always could.

**Tests.** `a_command_waits_for_the_other_links_while_servers_are_coming_back`.

**Attacked.** A server whose link came and went twenty times a second held up a refusal for two seconds and no longer (`a_server_whose_link_comes_and_goes_holds_up_a_refusal_for_two_seconds_at_most`).
By reading, the deadline counts from the command's own issue, only a link with a server's key counts as come back, and which error is given depends on the servers' word as before.
