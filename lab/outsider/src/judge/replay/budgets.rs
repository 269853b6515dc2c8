//! Each agency's command budget, worked out from the answers in history, so that a region cannot
//! say that an agency is throttled when it is not.

use std::collections::BTreeSet;

use baton_protocol::{
    AgencyId, Budget, CommandId, Obstacle, Outcome, RegionId, WAITING_COMMANDS_MAX, World,
    encoded_len,
};

use super::Step;
use crate::promise::Promise;

/// What `lab/spec/region.md` charges for a list, with twice the bytes that are not its commands.
const LIST_COST: i64 = 256 + 2 * 20;
const COMMAND_COST: i64 = 64;
/// A copy of a command may name an `after` that the first did not.
const AFTER_BYTES: usize = 8;
/// The gateway's commands are not on record. None is larger than this, or than what it causes.
const UNRECORDED_BYTES: usize = 64;
/// Answers do not show where one list of a client ends and its next begins. A block holds at most
/// 64 lists of an agency, so this much of its cost may be hidden.
const HIDDEN_COST: i64 = 64 * LIST_COST;
/// For how many ticks a region may lend as if alone, before it hears of the others' claims. After a
/// stall each catches up in blocks of 40 ticks, and hears of one a block or two later.
const UNHEARD_TICKS: u64 = 120;

/// The regions that share an allowance with this one, itself included, in order.
fn patch_of(world: &World, region: RegionId) -> Vec<RegionId> {
    let crew = |region| BTreeSet::from_iter(world.edition().group(region));
    let (mut patch, mut unseen) = (BTreeSet::new(), vec![region]);
    while let Some(next) = unseen.pop() {
        if crew(next) == crew(region) && patch.insert(next) {
            unseen.extend(world.neighbours(next));
        }
    }
    Vec::from_iter(patch)
}

/// What one patch has lent one agency, beyond its allowance for the ticks before `as_of`.
#[derive(Default)]
pub struct Loans {
    bytes: u64,
    as_of: u32,
}

/// Bytes beyond the first 256 count twice.
fn weigh(bytes: usize) -> i64 {
    (bytes + bytes.saturating_sub(256)) as i64
}

#[derive(Default)]
pub struct Spending {
    /// How far the agency is short of a full budget.
    spent: i64,
    inputs_in_tick: u32,
    /// The commands that the region keeps until their entities come.
    waiting: BTreeSet<CommandId>,
}

impl Spending {
    pub fn begin_tick(&mut self, rate: u32) {
        self.inputs_in_tick = 0;
        self.refill(rate);
    }

    /// An answer that ends a wait is to the input of an earlier tick.
    fn count(&mut self, id: CommandId, outcome: Outcome) {
        if outcome == Outcome::TryAgain(Obstacle::Awaited) {
            self.waiting.insert(id);
        } else if self.waiting.remove(&id) {
            return;
        }
        self.inputs_in_tick += 1;
    }

    /// Only a copy that must wait needs room: for its entity, or behind its client's others for that.
    pub fn has_no_room_for(
        &self,
        id: CommandId,
        is_live: bool,
        is_for_target: impl Fn(&CommandId) -> bool,
    ) -> bool {
        let is_ahead = |it: &CommandId| it.client == id.client && is_for_target(it);
        self.waiting.len() >= WAITING_COMMANDS_MAX
            && (!is_live || self.waiting.iter().any(is_ahead))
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
    pub(super) fn charge(&mut self, id: CommandId, outcome: Outcome, events: usize) {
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
        spending.count(id, outcome);
        let fits = spending.inputs_in_tick <= agency.quotas.commands_max;
        self.require(Promise::OwnQuota, fits, "it is over `commands_max`");
    }

    pub(super) fn lend(&mut self, agency: AgencyId, budget: Budget, bytes: u32) {
        let world = self.replay.world;
        let allowance = world.edition().agencies().get(agency.index());
        let fits =
            allowance.is_some_and(|it| bytes <= it.quotas.patch_bytes_per_s / world.tick_hz());
        self.require(Promise::OwnQuota, fits, "that is more than a patch may lend");
        let per_tick =
            u64::from(allowance.map_or(0, |it| it.quotas.patch_bytes_per_s) / world.tick_hz());
        let (patch, tick) = (patch_of(world, self.here), self.replay.tick.0);
        let loans = self.replay.loans.entry((patch[0], agency)).or_default();
        let allowed = u64::from(tick - loans.as_of) * per_tick * 21 / 20;
        *loans =
            Loans { bytes: loans.bytes.saturating_sub(allowed) + u64::from(bytes), as_of: tick };
        let fits_together =
            loans.bytes <= per_tick * (1 + UNHEARD_TICKS * (patch.len() as u64 - 1));
        self.require(
            Promise::OwnQuota,
            fits_together,
            "its patch has lent more than one allowance",
        );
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

#[cfg(test)]
mod tests {
    use baton_protocol::ClientId;

    use super::*;

    #[test]
    fn a_command_that_waits_is_an_input_only_when_it_comes() {
        let mut spending = Spending::default();
        let ticks = [Obstacle::Awaited, Obstacle::Missed, Obstacle::Missed].map(|why| {
            spending.begin_tick(0);
            for number in 0..WAITING_COMMANDS_MAX as u64 {
                let id = CommandId { agency: AgencyId(0), client: ClientId(0), number };
                spending.count(id, Outcome::TryAgain(why));
            }
            let other = CommandId { agency: AgencyId(0), client: ClientId(1), number: 0 };
            assert!(!spending.has_no_room_for(other, true, |_| true), "it need not wait");
            (spending.inputs_in_tick, spending.has_no_room_for(other, false, |_| true))
        });
        assert_eq!(ticks, [(1_024, true), (0, false), (1_024, false)]);
    }
}
