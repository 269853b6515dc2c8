# The TAK bridge's memory

**The problem.** A bridge kept nothing on disk, and had the world remember deleted markers as tombstones. That failed in a pause, after 11,000 ticks and in a branch (B732), and could not hold a late move (B1001).
It also made each new marker wait for a round trip, and used up `records_max`. Two things can never be known: [which of two events is newer](tak-order.md#no-rule-is-always-right), and what was deleted while there was no link.

## The rules

1. **A repeat is no new event.** The bridge keeps each thing's last digests, its event in force and where that put it. It syncs them before it reports, and every 50 ms in a pause.
2. **Any other event of a marker counts when it comes.** Only a machine's report and a stale event can still be overtaken.
3. **What cannot be vouched for is tagged `unconfirmed`:** a thing whose stamps disagree with that order, and one that has had no new event on the present link. A greeting has no velocity.

B1001 asked that a late move stay late after a restart, and B800 that no move be dropped. They agree on this: a restart changes nothing. The late move of a marker now wins at once, with the tag, and its repeat is no event.

## Options

| | why not |
| --- | --- |
| Tag only the greetings that the memory lacks. | A marker that the bridge had heard, and that was deleted while it was down, is repeated with the very bytes that it remembers. It would be shown as sure. So all are tagged after a restart, at one command each. |
| Keep only stamps and digests. | If the server repeats an overtaken report, the next bridge has nothing to show, and the thing would go after five minutes. |
| An embedded database. | The file is one map, read once. A log with checksums can also be copied to a branch while its bridge runs. |
| The user's state folder, and not the world's. | It would follow branches unasked, but services and containers often have none, and `baton inject` keeps its journal in the world's folder. |
| Stop reporting while the disk fails. | A lost fire is worse than a deleted one that comes back with the tag. That was wrong, since going on lost fires too: see [B3152](bugs/B3152-the-bridge-reported-what-it-could-not-save.md). |
| One pool of things. | A feed of other places' positions would push the deletions out. They have a pool of their own. |
| For the upgrade, ask for each tombstone as format 10 did. | It keeps the waiting that was to go, and its question was a removal from tick 0, which is now too old. A new memory reads the tombstones from each region's newest checkpoint instead, which can be a minute old. |

**A wrong guess.** A machine's report that was out of order at first reset the newest stamp, for a clock that had been set back. The generated histories found a marker's move that then won without the tag. It now takes a minute.

**The bound.** Each pool holds 100,000 to 200,000 things, and the file is written anew when half of its records are outdated. So it has at most 810,000 records and one batch, of about 200 bytes each.

## Promises that changed

| old words | now |
| --- | --- |
| "A bridge needs nothing on disk but its world and key" | A TAK bridge that takes events in needs a file that it can write. |
| A position "is dated under 5 s before the thing's last event", and is dropped | That holds only for a machine's report. |
| "A thing goes on for 15 s of wall time from its event" | Not from an event that the server had kept, whose age is unknown. |

## Changed tests

| old test | now | as strict? |
| --- | --- | --- |
| The six on tombstones in `tracks/tests.rs`, and `a_question_needs_only_the_region_that_its_marker_needs` | `whichever_event_a_server_repeats_of_a_thing_that_is_gone_…` plays the same histories through a saved memory. `no_flood_of_positions_…` has the bound, and `memory.rs` cuts the file short | Yes. Questions and renewals no longer exist. The history "placed, deleted, late move" is played for a machine only, since a marker's move now counts |
| `test_a_deleted_marker_stays_so_when_the_bridge_is_restarted` | waits for the greeting, and not for the tombstones' rows | Yes. It still looks at every tick |
| `reports_and_moves_that_are_held_up_…`, `moves_on_a_link_that_stalls_…`, `an_event_that_is_a_little_older_…` | the same for reports. For markers, `deeds_that_are_held_up_never_beat_later_ones_unnoticed` | **No,** by rule 2: an older move may win, but never without the tag |
| `only_a_greeting_has_waited_…`, `events_that_were_held_up_…`, `a_slow_phones_live_event_…` | the same events, judged as greetings or not | The age is no longer used. A slow phone's first event counts as a greeting if it is dated before the link |
| `test_a_greeting_waits_for_the_servers_time_and_is_carried_on_to_it` | `test_events_wait_for_the_servers_time_and_only_a_live_one_is_carried_on` | The same bound for a live event. A greeting must stand |
| Those that were expected to fail for B732, B744, B800, B1001, K21 and K23 | plain tests of the fix, or of the limit's answer, as each bug's file lists | They asserted nothing that held |

## Trial runs

These used a made-up TAK server and real processes.

| fault | result |
| --- | --- |
| 100,000 markers in a greeting, and two kills during it, each with the file's end torn off | All came, in 19 s and 260 MB. After half were deleted and the bridge killed again, the other half kept their ids and none came back. |
| A server that sends no greeting | Markers were lost: [B1290](bugs/B1290-a-restart-loses-markers-that-are-not-repeated.md). |
| Writes fail, markers change, and the bridge is killed | While it ran, all was right. After the restart a marker that had been deleted meanwhile came back as `unconfirmed`. With no greeting, one that had been deleted before and placed again meanwhile was removed. |

The last is in the limits. A memory that is known to be old could be emptied, but then every marker that is not repeated would go, and not only those that had changed.

`a_remembered_thing_that_is_not_heard_of_again_goes_after_its_grace` demanded B1290's loss. It now does so only of a thing that is stale, and the new test demands that any other goes when it is.
The price is that a marker which was deleted while the bridge was down stays, with the tag, even if its server no longer repeats it. So it already did when only the link was down.
A third reader checked that test: it keeps its bound of 300 s, and covers less only by the case that lost a marker, which the new test demands the opposite of.
