# A second reader on the changed tests of guests and retirements

The fixes of A7, A13 and A20 changed tests and judges that had passed. Somebody who wrote none of those changes has read each against `3c8ded8`.

| test | what changed | finding |
| --- | --- | --- |
| `a_refused_vehicle_keeps_all_its_riders_whoever_has_no_room`, which was `only_the_guests_whose_quota_keeps_a_vehicle_out_are_set_down` | Its third case expects all three riders aboard, and not two. | As strict. The cases are the same, and each is exact. The old one demanded a breach of promise 5. |
| `a_guest_may_exceed_its_quota_by_as_much_as_its_host_has_spare_and_no_more`, which was `one_guest_has_a_vehicle_refused_where_the_guests_agency_is_at_its_quota` | The host's quota varies too. | Stricter. It keeps both old outcomes, and tries each side of the new limit, for one guest and for two. |
| the audit's `a_rider_counts_against_its_own_agencys_quota` | The two agencies have their own quotas. | Stricter. The old breach is still demanded, and three cases are new. |
| the audit of refusals | It takes `TooManyRecords` on trust once a lower bound is used up. | **Weaker.** It used to blame every false reason, and now misses this one in a busy region: [A31](bugs/A31-a-refusal-that-the-audit-cannot-check.md). The other reasons are exact, and since that fix this one is too. |
| the outside check of refusals | It follows the new rule for guests, and expects none to be set down. | As strict. It demands one exact reason, and never allows `TooManyRecords`. A guest who was set down would be an event without a cause. |
| the outside check of `Busy` | It allows that for a `Retire` that missed in the same region in the last 100 ticks. | As strict as history allows, which does not show what list an answer is for. Only that command is excused, and only while a void copy can live. A region that also turned away its fresh copies for those ticks would pass here, and fail `a_retirement_that_did_not_find_its_entity_is_void_when_one_with_that_id_comes`. |

The witness judges neither `Busy` nor the reasons for refusals at a border, so the new answers do not touch it.

A third reader checked `a_retirement_behind_other_commands_catches_a_fast_entity_in_its_turn`. Its first draft allowed 100 ticks in all, one case failed, and it landed with a limit of 50 ticks between tries instead.
That is **stricter on waiting for a copy to expire, which is what it is for, and weaker on the whole time**, which only the bench's 1,000 ticks now bound. Of its 48 cases one takes 117 ticks, the next 80, and half take 5 or fewer.
The slow one never pauses for 50 ticks, so it is a run of misses and not a wait. The check missed a wait before the first try or after the last, and now covers both.
