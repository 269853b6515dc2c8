# O6. A gateway that was cut off served a pause that had ended as "now"

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A gateway reached one server of four and missed a resume. Its snapshots, watches and GeoJSON had the tick of the pause, with no warning, and it refused commands as `paused`.

**Cause.** What the servers had once agreed on was believed for ever.

**Fix.** That of [O2](O2-now-misses-writes.md). Only answers to questions that were asked after a read began count for it. A watch keeps asking while the clock stands.
A refusal likewise rests on questions that were asked after the command.

**Cost.** In a pause, each watch asks its servers twice a second.

**Tests.** `now_is_not_a_pause_that_has_ended_for_a_gateway_that_reaches_one_server`,
`what_a_group_said_before_a_read_began_does_not_count_for_it`,
`a_client_that_hears_nothing_any_more_does_not_call_the_world_paused`.

**Attacked.** Watches and the map's view do name the regions that are not heard, and clear them again: `a_watch_and_the_map_name_the_regions_that_are_not_heard_in_a_pause`. A refusal could still rest on a server's earlier word: [O11](O11-outdated-pause.md).
