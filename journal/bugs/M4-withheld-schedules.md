# M4. One agency could keep a signed schedule, and later stop the world or a server with it

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** An old pause took effect through a server that had restarted, or at one server only. A refused pause took effect 50 s later. An abandoned draft with a low hash undid a later pause.

**Cause.** A server acted on one party's word, took its own interruption as leave to change the past, and ranked rivals by a hash that the drafter chooses.

**Fix.** A schedule is in force only with the receipts of 2f+1 agencies' servers. Only one that is marked `follows_outage` may give up missed ticks, so even a whole group that was off lets no old pause in.
Rivals are ranked by when they were drafted. [The argument](../council.md#what-it-replaced) also says what no rule can refuse: receipts that f+1 honest servers signed in time while cut off, until the next change.

**Cost.** A change needs servers of 2f+1 agencies and one more round trip. Schedules, `ClockNews` and the log's entry have new fields.

**Tests.** `a_schedule_that_every_server_has_refused_changes_nothing`, `an_abandoned_schedule_cannot_undo_a_later_change`, `an_abandoned_schedule_with_all_its_receipts_cannot_undo_a_later_change`,
`a_server_that_was_off_is_no_way_to_bring_out_a_pause_that_was_signed_long_ago`, `a_group_that_was_off_is_no_way_to_bring_out_a_pause_that_was_signed_long_ago`,
`a_pause_that_comes_at_the_last_moment_is_taken_by_all_honest_servers_or_by_none`, `no_agency_signs_a_draft_that_is_dated_ahead_to_outrank_later_ones`.

**Attacked.** Receipts that were signed in a split could still be kept, which was M26 and added a second round. A kept catch-up did not run out, which was part of [M135](M135-a-catch-up-for-later.md).
