# M3. A restart reopened a closed roster, and an entity was duplicated

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** After a change of seats and a night, a neighbour took a stream slice that a retired key, a liar and a failed round's precommit had certified.

**Cause.** Closings were only in memory, and a neighbour heard of one only from a new head. None comes in a pause.

**Fix.** A server keeps its closings in a file, which it replaces atomically and checks at each start. An error in reading it stops the start.
That file may be missing, after a power cut or with a new disk. So a server also shows its closings to each neighbour whose link comes up, once that one has the edition.
A liar may be quicker still. So when a roster closes, a replica drops the batches that wait with its proof, and asks for them again.
A neighbour that is cut off still takes the old roster for open, as it must while a change is under way. So `baton amend status` says "whole" only once a quorum of each region has its neighbours' closings.

**Cost.** A sync for each closing, and a head for each changed region whenever a link comes up. A batch that is in flight at the closing takes a round trip more. A replica's status has a new field.

**Tests.** `a_roster_that_was_closed_stays_closed_after_a_night`, `a_neighbour_that_lacks_a_closing_is_shown_it_when_its_link_comes_up`, `a_forged_batch_that_came_before_the_closing_is_dropped_with_it`, `nothing_is_whole_while_a_region_still_believes_a_neighbours_old_roster`.

**Attacked.** A second reader paused the world at every 25 ms of a change, with one server down in each group. No neighbour was left without the closing (`a_pause_at_any_moment_of_a_change_leaves_no_neighbour_without_the_closing`).
A pause before the new roster's first commit holds up "whole" until the resume, as it must. One liar cannot, since a quorum of the neighbour is enough.
