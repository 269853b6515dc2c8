# M91. Taking a lower rival freed servers from their pledges

**State:** fixed

**Found by.** The random storms of the clock, which are a test.

**How it showed.** In seed 86 of the random storms of the clock. Servers that had missed one change pledged for a second director's rival, and then took the first change. Over a minute later the liars put the rival in force, and the confirmed change was undone.

**Cause.** A horizon was counted from the first tick in which the new schedule differed from the one that the server held just then. Against the first change that tick was long past, so the pledgers thought that their region had gone on, and gave up. Their pledges stayed good.

**Fix.** A schedule names the first tick that it changes, and every server counts steps from there. Nobody signs the schedule or a receipt if it changes an earlier tick than it names.
So the pledgers stay bound, their mates follow them, and the higher rival wins as soon as they are in touch.

**Cost.** A schedule has one more field, in logs, recordings and draft files too. A draft that was made from a schedule which has since lost to a rival is refused as stale, unless the two agree up to its change.

**Tests.** `taking_a_lower_rival_frees_no_server_from_its_pledge`, `nobody_signs_a_draft_that_names_a_later_tick_than_the_first_that_it_changes`, and that seed of `after_any_storm_the_servers_hold_one_schedule_that_no_kept_signatures_can_change`.

**Attacked.** By reading, no honest draft names a later tick than it changes, also after an outage or with 1,024 spans, and one that names an earlier tick only shortens its own life. The storms of M60 found nothing more.
