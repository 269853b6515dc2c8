# M713. A change of speed that the council finishes late takes effect in the past

**State:** fixed where the seats can show that no certificate exists, and otherwise a limit

**Found by.** A tester with liars, though it takes none.

**How it showed.** The council's servers were paused for 15 s as they voted on `speed 10`. One had precommitted. When they woke, the other group played two minutes of the exercise at once. A `resume` did the same after a power cut.

**Cause.** An entry dates its change, and one that had a polka was committed however old it was.

**Fix.** A seat that is not locked on it sets aside an entry whose start, resume, step or speed began over a second ago. A seat that holds no lock says so in its precommit, and enough of those [end the entry and every lock on it](../unlock.md).
A fresh entry then dates the change anew or refuses it as late. A seat gives way only when rounds have ended for 2 s with too few (`council/overdue.rs`). A certified entry never moves.

**Left.** The change keeps its time if some seat has locked on it or says so, and those that are unlocked and answer are too few to rule out a certificate. Among four, that is two locked, or one locked and another silent.

**Why no protocol removes all of that.** Take the first moment at which any honest server or client has a change in force, for time T. Delay every message between it, the council and another group from then until long after T.
That group plays on by the old schedule, as its lease promises. Afterwards the change either keeps T, which is in that group's past, or moves, though it was confirmed.
Now delay one message more, the one that put it in force. Nobody has seen the change, but all the others hear just what they did before. They must not wait for one server, so they decide the same.

More phases only move that last message. So one of three promises must yield: that a confirmed change stays, that regions play without the council, or that no due tick changes. The third does, as it does for any group that misses a change.

| tried or thought through | why not |
| --- | --- |
| Seats withhold an entry that they decide late, and the next puts its change off | It moved a confirmed change, and was withdrawn: [M800](M800-a-late-entry-can-still-get-out.md). |
| A seat drops a polka that it had in time, unless it is locked on that entry | It could halt the council, and was withdrawn: [C1001](C1001-a-dropped-polka-halts-the-council.md). |
| Overlook the first polka of an overdue entry, until a fresh one has failed a fair try | It left out polkas that came in time, gave way after eleven rounds of any kind, and was slow ([S1002](S1002-overlooking-is-slow-after-a-storm.md)). |
| A locked seat refuses an entry that has grown old | Another seat may have committed it, so the log could fork. |
| A second entry dates or confirms the change | That one can be late in the same way. |
| Put it off only if every seat says that it was late | A liar can complete the certificate in time, show it to a client, and deny that. |
| A first entry ends every lease at T | A council that halts then stops every region, and the ticks since T are still played at once. |

**Tests.** In `crates/server/tests/node/late_changes.rs`, `an_overdue_change_is_dated_afresh_or_refused_if_a_quorum_has_not_locked_on_it` and `a_resume_on_which_one_seat_locked_before_a_power_cut_does_not_begin_in_it` failed without the fix.
So did `an_overdue_change_whose_polka_came_in_time_is_dated_afresh_if_nobody_locked_on_it`, which then demanded only that the leap was reported.
`seats_do_not_give_way_to_an_overdue_change_because_rounds_have_failed_for_another_reason` was seen to fail with its first form, which gave way after any three rounds.
The proof's two runs are `a_change_that_one_seat_had_in_force_in_time_is_not_moved_by_the_rest`, and `an_overdue_change_on_which_every_seat_has_locked_is_said_to_be_late`.

**Attacked.** A second reader upheld the proof where a certificate may exist. For a start, resume or step, the run cannot be told from a short outage just after a confirmed one.

The reader proposed to give way only while a certificate is still possible. That would halt the council for good: with one seat locked, a liar can show that there is no certificate, and then refuse every fresh entry.
The quorum then needs the locked seat. To free it, a quorum's precommits for nothing would have to be shown for its round and every one before, and a seat logs only its last round. That is a new message, a new record, and a new rule for locks.
The unlock does that with no new record, since a seat speaks of its lock and not of one round.

**In format 11.** Each seat reports by how many ticks its clock leapt when it took up the last change. If more seats than may lie say so, `baton clock` and `baton status` print "the last change was decided late: N ticks were caught up".
The figure is not stored, so after the seats restart it is only in their logs. Tests: the two that end in `is_said_to_be_late`, and `a_late_change_is_shown_on_the_word_of_more_seats_than_may_lie`.

**Read again.** The proof does not cover a polka on which nobody locked, since a quorum's precommits for nothing show that no certificate exists. [The second reading](../limits-second-reading.md) found that, and the unlock closed it.
