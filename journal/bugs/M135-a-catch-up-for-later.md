# M135. A catch-up took no notice of its time

**State:** fixed

**Found by.** A tester of the core, on real processes.

**How it showed.** In an interrupted world, `baton clock catch-up --at +10m` played the missed ticks at once, which cannot be undone. For those ten minutes no outage interrupted the world.
And a catch-up that had been abandoned could still be completed 11 s after its time, when any other change is refused.

**Cause.** Servers counted `outage_s` from the catch-up's time even while that lay ahead. A change was too late only if it moved a tick that had been due, and a catch-up moves none.

**Fix.** A catch-up counts once its time has come (`server/src/clock/outage.rs`), and is refused like any other change once that has passed (`Schedule::check_follows`).
A change that comes before it, or that gives up the missed time, calls it off. Without that, as a second tester found, it played out whatever outage there was at its time.
A client that puts one in force for now waits until the servers say that they go on, as it waits for other changes.

**Cost.** A plain `baton clock catch-up` takes effect after two seconds, as the documents said, and no longer at once. No format changes.

**Tests.** `a_catch_up_that_is_planned_for_later_plays_nothing_before_its_time`, `a_catch_up_that_is_planned_for_later_excuses_no_outage_meanwhile`, `a_catch_up_that_was_abandoned_is_refused_once_its_time_has_passed`,
`a_catch_up_that_a_resume_or_a_pause_has_overtaken_does_not_play_the_next_outage`.

**Attacked.** On real processes a catch-up for later waits, and one that is signed 11 s late is refused. A power cut across its time puts it off until the servers are back, and it lapses if they stay off for `outage_s` after it.
Four resumes just before its time all won. But a resume did not call it off: it stayed in the later schedules, unseen by `baton clock`, and at its time played out a second outage. It is now called off, and shown ([G146](G146-a-hidden-pause.md)).
A third tester ran that again, and it passed. A pause, a resume for later and another catch-up each put an end to the planned one too, also across a restart of every server.
