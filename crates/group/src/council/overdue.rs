//! For how long a seat overlooks the polkas of an entry whose change would take effect in the past.
//!
//! If a quorum does, a fresh entry wins. But some seat may have committed the old one, and then those that
//! are locked on it leave no such quorum. So a seat gives way once a fresh entry has failed a fair try.
//! To Tendermint a polka that is overlooked is a lost message, so nothing here bears on safety.

use std::collections::BTreeSet;

use baton_protocol::{ClockEntry, Council, Round, Seat};

use super::{Chamber, ballots::Ballots};
use crate::tuning::council::{OVERDUE_US, UNFAIR_ROUNDS_MAX};

#[derive(Default)]
pub(super) struct Overdue {
    /// The round in which we first overlooked one.
    since: Option<Round>,
    /// The seats that have sent us a polka, and so may be locked.
    holders: BTreeSet<Seat>,
    has_fresh_entry_failed: bool,
}

impl Overdue {
    pub fn note_holder(&mut self, seat: Seat) {
        self.holders.insert(seat);
    }

    /// Whether to act in this round as if the entry's polka had been lost.
    pub fn overlooks(&mut self, chamber: &Chamber, entry: &ClockEntry, round: Round) -> bool {
        let council = chamber.council();
        // By then a quorum that overlooks it must have had a proposer.
        let least = (council.servers().len() - council.quorum()) as u32 + 2;
        let rounds = if self.has_fresh_entry_failed { least } else { least + UNFAIR_ROUNDS_MAX };
        let begins_us = entry.schedule.first_new_run_us(&chamber.entry.schedule);
        begins_us.is_some_and(|at_us| at_us < chamber.unix_us - OVERDUE_US)
            && round < self.since.get_or_insert(round).plus(rounds)
    }

    /// Looks at a round that has failed. It shows nothing unless we prevoted an entry, and nobody refused
    /// that but holders and as many as may lie. Otherwise it was short of time, or of a proposer.
    pub fn review(&mut self, council: &Council, ballots: &Ballots, (ours, round): (Seat, Round)) {
        if self.since.is_none_or(|since| round <= since) {
            return;
        }
        let prevotes = ballots.prevotes(round);
        let Some(entry) = prevotes.get(&ours).filter(|it| it.is_some()) else { return };
        let refusers =
            prevotes.iter().filter(|(seat, it)| *it != entry && !self.holders.contains(seat));
        self.has_fresh_entry_failed |=
            prevotes.len() >= council.quorum() && refusers.count() <= council.faults();
    }
}
