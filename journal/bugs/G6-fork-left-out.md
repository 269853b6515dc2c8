# G6. The audit passed a forked world once the proof was left out

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A passive recording had a certified `BorderSevered` and no proof of a fork, and the audit said that every promise held.

**Cause.** It excused that, since a watcher may miss the evidence. But either the neighbour forked or the region that severed was forged.

**Fix.** It is a breach in any recording, and the message says that the culprit is not known.

Three older tests relied on the excuse: `an_entity_is_held_where_and_when_it_reached_the_border`, `nothing_crosses_a_severed_border` and `a_border_is_severed_only_for_a_fork_of_that_neighbour`.
Someone who did not change them has checked that they are as strict as before. `Story::breaks` demands exactly the breaches that are listed. The first two list all that they did, and the groundless severing besides,
so a story that passed must still have no other breach. They now run with complete coverage, which checks more. The third demands a breach where it demanded the excuse.

**Cost.** An honest watcher that missed the evidence gets this verdict too, which is true.

**Tests.** `whoever_hands_over_a_recording_cannot_make_it_pass_by_leaving_out_the_proof_of_a_fork`.

**Attacked.** By reading only: no entry that can be left out or added excuses a severed border, short of a verified fork.
