# K53. A council whose clocks are fast refuses every change

**State:** fixed

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** A motion is over ten seconds late by the council's time. That takes more than f wrong clocks. A change with `--at +1m` is not late.

**Fix.** A client dates a change by the council's time if that is later than the median of all groups. It bounds that time as it does a group's, so no seats that may lie can move it.
On real processes with the council 30 s fast, a start was refused before. A start and a pause are now carried.

**Cost.** To the other groups, such a change comes as much later as the council is fast. The council's own group has played that far already.

A gateway countersigned a catch-up only within 10 s of the groups' time, and so refused one that was dated by such a council. It now takes either time.

**Tests.** `a_change_is_dated_by_a_council_whose_clocks_are_fast_but_by_no_one_seat`. `a_client_drafts_a_change_by_the_time_of_a_council_whose_clocks_are_fast` runs the whole client against twelve servers,
and `a_catch_up_is_signed_if_it_is_dated_by_a_council_whose_clocks_are_fast` the gateway's rule. Both were seen to fail without their fixes.
`a_council_whose_clocks_are_fast_carries_a_change` shows only that the council takes such a date.
