# A6. Colluders made a sound neighbour's memory grow without limit

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Batches dated in the far future piled up in its inboxes. And verdicts that were never acknowledged piled up in its outbox and its checkpoints.

**Cause.** Neither had a limit.

**Fix.** An inbox takes no more while it holds 24 MiB. A region stops consuming a neighbour that has left more unacknowledged than an honest one can, whatever the delay (`is_neglect` has the argument).
The border is not severed, since that must always mean a fork. It stands as if the neighbour had halted, and each server logs why.

**Cost.** A new rule of execution. The status shows such a border only as held.

**Tests.** `colluders_next_door_cannot_fill_an_inbox_without_limit`, `a_neighbour_that_never_acknowledges_cannot_make_the_outbox_grow_without_limit`,
`a_neighbour_that_never_acknowledges_is_no_longer_read_and_is_not_said_to_have_forked`, `an_honest_neighbour_is_read_again_however_long_either_way_was_cut`,
`a_sound_region_stops_reading_colluders_that_never_acknowledge_and_ticks_on_under_its_leader`.

**Attacked.** A second reader went through `is_neglect` for releases, verdicts, claims and their answers, and found no honest neighbour that reaches it. A neglected border stays so, and so replicas cannot differ on it.
