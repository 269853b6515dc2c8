# K2. A group that had wholly left misled a new client

**State:** fixed

**Found by.** A second reader of [M36](M36-reader-without-amendments.md).

**How it showed.** In made-up time, a group's retired keys answered at their old addresses. A reader with the first world file believed them, though the council was in reach.

**Cause.** A client dialled only its own regions' groups.

**Fix.** Unless those show an entry of the clock that is younger than `outage_s`, it awaits the council's servers too. That was built once, and taken out with [the chase's rule](../chase.md).
It then also waited until the clock was known, which held up a reader that reaches one server. An entry is certified, so that is not needed.

**Cost.** In that case a first answer takes one more handshake, or half a second if a seat is silent.

**Tests.** `a_whole_group_of_retired_keys_cannot_mislead_a_new_reader_that_can_reach_the_council` and `a_new_reader_dials_the_council_only_if_its_group_shows_no_fresh_entry`.
