//! Each agency's command budget, worked out from the answers in history, so that a region cannot
//! say that an agency is throttled when it is not.

use baton_protocol::{AgencyId, Budget, CommandId, encoded_len};

use super::Step;
use crate::promise::Promise;

/// What `docs/region.md` charges for a list, with twice the bytes that are not its commands.
const LIST_COST: i64 = 256 + 2 * 20;
const COMMAND_COST: i64 = 64;
/// A copy of a command may name an `after` that the first did not.
const AFTER_BYTES: usize = 8;
/// The gateway's commands are not on record. None is larger than this, or than what it causes.
const UNRECORDED_BYTES: usize = 64;
/// Answers do not show where one list of a client ends and its next begins. A block holds at most
/// 64 lists of an agency, so this much of its cost may be hidden.
const HIDDEN_COST: i64 = 64 * LIST_COST;

/// Bytes beyond the first 256 count twice.
fn weigh(bytes: usize) -> i64 {
    (bytes + bytes.saturating_sub(256)) as i64
}

#[derive(Default)]
pub struct Spending {
    /// How far the agency is short of a full budget.
    spent: i64,
    answers_in_tick: u32,
}

impl Spending {
    pub fn begin_tick(&mut self, rate: u32) {
        self.answers_in_tick = 0;
        self.refill(rate);
    }

    fn refill(&mut self, bytes: u32) {
        self.spent = (self.spent - i64::from(bytes)).max(0);
    }
}

impl Step<'_, '_> {
    fn spending(&mut self, agency: AgencyId) -> &mut Spending {
        self.replay.spending.entry((self.here, agency)).or_default()
    }

    /// Charges for an answered command, and for the bytes of the events that it caused.
    pub(super) fn charge(&mut self, id: CommandId, events: usize) {
        let Some(agency) = self.replay.world.edition().agencies().get(id.agency.index()) else {
            return;
        };
        let bytes = match self.replay.sent.get(&id) {
            Some((command, _)) => encoded_len(*command) + AFTER_BYTES,
            None => UNRECORDED_BYTES.max(events),
        };
        let is_new_list = self.region_mut().last_answered.replace((id.agency, id.client))
            != Some((id.agency, id.client));
        let spending = self.spending(id.agency);
        spending.spent += COMMAND_COST + 2 * weigh(bytes) + weigh(events);
        spending.spent += if is_new_list { LIST_COST } else { 0 };
        spending.answers_in_tick += 1;
        let fits = spending.answers_in_tick <= agency.quotas.commands_max;
        self.require(Promise::OwnQuota, fits, "it is over `commands_max`");
    }

    pub(super) fn lend(&mut self, agency: AgencyId, budget: Budget, bytes: u32) {
        let world = self.replay.world;
        let allowance = world.edition().agencies().get(agency.index());
        let fits =
            allowance.is_some_and(|it| bytes <= it.quotas.patch_bytes_per_s / world.tick_hz());
        self.require(Promise::OwnQuota, fits, "that is more than a patch may lend");
        if fits && budget == Budget::Commands {
            self.spending(agency).refill(bytes);
        }
    }

    /// Only an attack comes near the budget for motion under this load. A backlog after a long
    /// stall can use up the one for commands, and then the answers show it.
    pub(super) fn throttle(&mut self, agency: AgencyId, budget: Budget) {
        let terms = self.replay.world.edition().agencies().get(agency.index());
        let deserved = terms.is_some_and(|terms| match budget {
            Budget::Commands => {
                self.replay.is_rogue(agency)
                    || self.spending(agency).spent + HIDDEN_COST >= terms.quotas.command_burst()
            }
            Budget::Motion => self.replay.has_bloated(agency),
        });
        self.case(Promise::OwnQuota, deserved, "it has budget left");
    }
}
