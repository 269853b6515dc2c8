//! When a seat sets aside an entry whose change would take effect in the past.
//!
//! It votes for such an entry only if it is locked on it, or some seat may have committed it. An
//! [`Unlock`](super::Unlock) shows that none has. So a seat gives way only when the council has gone on
//! for a while and made no unlock. It then does so for good, or a liar could fail every round by showing
//! an unlock to one seat at the last moment. A vote for nothing is always safe.

use baton_protocol::{ClockEntry, Hash, Hashed, Moment, Round};

use super::{Chamber, ballots::Ballots};
use crate::tuning::council::{OVERDUE_US, UNLOCK_AWAITED};

/// Our wait for an unlock that ends an overdue entry.
struct Wait {
    entry: Hash,
    /// The first round that has yet to be counted as a try.
    next_try: Round,
    first_try: Option<Moment>,
    has_given_way: bool,
}

#[derive(Default)]
pub(super) struct Overdue(Option<Wait>);

impl Overdue {
    /// Whether to vote for nothing in place of this entry, if we are not locked on it.
    pub fn sets_aside(&self, chamber: &Chamber, entry: &Hashed<ClockEntry>) -> bool {
        let has_given_way = |wait: &Wait| wait.entry == entry.hash() && wait.has_given_way;
        is_overdue(chamber, entry) && !self.0.as_ref().is_some_and(has_given_way)
    }

    /// Counts the round before this one as a try, if we have a quorum's precommits from it. Time alone
    /// shows nothing, since the council may have stood still.
    pub fn review(&mut self, chamber: &Chamber, ballots: &Ballots, round: Round) {
        let last = ballots.standing_polkas().last();
        let Some(polka) = last.filter(|it| is_overdue(chamber, &it.entry)) else { return };
        let (entry, next_try) = (polka.entry.hash(), round.max(polka.certificate.round));
        self.0.take_if(|wait| wait.entry != entry);
        let wait =
            self.0.get_or_insert(Wait { entry, next_try, first_try: None, has_given_way: false });
        if round > wait.next_try && ballots.has_precommits(chamber.council(), round.minus(1)) {
            wait.next_try = round;
            let first_try = *wait.first_try.get_or_insert(chamber.now);
            wait.has_given_way |= chamber.now - first_try >= UNLOCK_AWAITED;
        }
    }
}

fn is_overdue(chamber: &Chamber, entry: &ClockEntry) -> bool {
    let begins_us = entry.schedule.first_new_run_us(&chamber.entry.schedule);
    begins_us.is_some_and(|at_us| at_us < chamber.unix_us - OVERDUE_US)
}
