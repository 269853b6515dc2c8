//! The one case in which a good command may be answered `Expired`: its agency's backlog outlasted it.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::*;

use crate::judge::RECOVERY_MAX;

/// For how long a client's commands are valid in a run. One that it dates for less has no excuse.
const LIFETIME_TICKS: u32 = 6_000;

pub struct Expiries {
    /// A backlog that gets no answer for this many ticks is not what holds a command up.
    idle_ticks: u32,
    /// Until when each agency's budget may be busy with what was unanswered at the healing.
    backlogs_end: BTreeMap<AgencyId, Tick>,
    /// The ticks at which each agency had a command answered in time.
    served: BTreeSet<(AgencyId, Tick)>,
}

impl Expiries {
    pub fn new(tick_hz: u32) -> Self {
        let idle_ticks = RECOVERY_MAX.as_secs() as u32 * tick_hz;
        Self { idle_ticks, backlogs_end: BTreeMap::new(), served: BTreeSet::new() }
    }

    pub fn note_backlog(&mut self, agency: AgencyId, ends: Tick) {
        self.backlogs_end.insert(agency, ends);
    }

    pub fn note_served(&mut self, agency: AgencyId, tick: Tick) {
        self.served.insert((agency, tick));
    }

    /// Whether the command may be called expired at this tick. Its whole life must have passed, and
    /// have ended while the backlog was still allowed to last, and was still being answered.
    pub fn excuses(&self, agency: AgencyId, command: &Command, tick: Tick) -> bool {
        let last = command.valid_until;
        // Later answers do not count, since those commands may have waited only for this one.
        let lately = (agency, last.minus(self.idle_ticks))..=(agency, last);
        last.next().since(command.valid_from) >= LIFETIME_TICKS
            && self.backlogs_end.get(&agency).is_some_and(|end| last < tick.min(*end))
            && self.served.range(lately).next().is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A command's dates, the end of its agency's backlog, the last answer in time, and its own.
    #[derive(Clone, Copy)]
    struct Case {
        valid: [u32; 2],
        backlog: Option<(u16, u32)>,
        served: Option<(u16, u32)>,
        answered: u32,
    }

    fn is_excused(Case { valid, backlog, served, answered }: Case) -> bool {
        let mut expiries = Expiries::new(20);
        backlog.into_iter().for_each(|(of, end)| expiries.note_backlog(AgencyId(of), Tick(end)));
        served.into_iter().for_each(|(of, at)| expiries.note_served(AgencyId(of), Tick(at)));
        let (order, [valid_from, valid_until]) =
            (Order::Entity(EntityId(0), Action::Retire), valid.map(Tick));
        let command = Command { number: 1, after: None, valid_from, valid_until, order };
        expiries.excuses(AgencyId(0), &command, Tick(answered))
    }

    #[test]
    fn a_good_command_may_expire_only_after_its_whole_life_in_a_backlog_that_still_moves() {
        let (backlog, served) = (Some((0, 6_101)), Some((0, 5_800)));
        let barely = Case { valid: [101, 6_100], backlog, served, answered: 6_101 };
        assert!(is_excused(barely));
        for (why, case) in [
            ("it is still valid", Case { answered: 6_100, ..barely }),
            ("it was dated for too short a time", Case { valid: [102, 6_100], ..barely }),
            ("the world has not healed", Case { backlog: None, ..barely }),
            ("the backlog should be gone", Case { backlog: Some((0, 6_100)), ..barely }),
            ("the backlog is another agency's", Case { backlog: Some((1, 6_101)), ..barely }),
            ("it was left behind", Case { served: Some((0, 5_799)), ..barely }),
            ("it held up the rest", Case { served: Some((0, 6_101)), ..barely }),
            ("only another agency is served", Case { served: Some((1, 6_100)), ..barely }),
        ] {
            assert!(!is_excused(case), "excused, though {why}");
        }
    }
}
