# M6. One liar made a client take an old tick for "now"

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A new client heard first from a liar and from a server that had just restarted. At tick 200 its snapshot of "now" was of tick 3.

**Cause.** The tick of a stopped clock was the lowest that f+1 agencies named, and so could be the liar's.

**Fix.** That of [O2](O2-now-misses-writes.md). A liar can only raise a ceiling, and one that is not due is believed only when f+1 replicas have reached it.
The test of a watch had a group that played on to tick 200 under servers that said 100. It now stops at 100.

**Cost.** See [O2](O2-now-misses-writes.md).

**Tests.** `a_liar_cannot_choose_the_tick_at_which_an_outage_stopped_the_world`,
`a_liar_and_a_server_that_has_just_started_cannot_pass_off_an_old_tick_as_now`,
`a_liar_and_a_server_that_missed_a_resume_cannot_pass_off_the_pause_as_now`,
`a_liar_cannot_choose_the_tick_from_which_a_watch_of_an_interrupted_world_begins`,
`a_liar_that_names_a_far_tick_holds_up_no_read`.

**Attacked.** A liar cannot lower a ceiling. It could raise one to a tick that a single honest replica had precommitted before a late pause, and so hold reads up: [O13](O13-half-finished-block.md).
