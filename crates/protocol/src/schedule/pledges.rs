//! Proof that a group has not gone on without a schedule.
//!
//! [`Receipts`] show that a schedule came in time, but a liar can hold back the last of them. So they
//! only lead a server to pledge, which it does only while its region has not left the schedule behind.
//! A pledge names a **step**, at whose end its signer holds the region. A quorum's pledges for one step
//! put the schedule in force, however late they come, since the region cannot have passed it without.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// The pledges that servers of one region have signed for a schedule.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledges {
    region: RegionId,
    steps: BTreeMap<u32, Receipts>,
}

impl Pledges {
    /// The step that receipts alone allow. A server never pledges for the one that its region is in.
    pub const FIRST_STEP: u32 = 2;
    /// A server that holds the schedule will never vote without it, so its pledge counts for every step.
    const EVERY_STEP: u32 = u32::MAX;

    pub fn none(region: RegionId) -> Self {
        Self { region, steps: BTreeMap::new() }
    }

    /// The pledge of a server that holds the schedule.
    pub fn by(server: ServerId, key: &SecretKey, world: &World, what: (Hash, RegionId)) -> Self {
        Self::for_step(server, key, world, what, Self::EVERY_STEP)
    }

    pub fn for_step(
        server: ServerId,
        key: &SecretKey,
        world: &World,
        (schedule, region): (Hash, RegionId),
        step: u32,
    ) -> Self {
        let signature = Receipts::by(server, key, world, Self::subject(schedule, region, step));
        Self { region, steps: BTreeMap::from([(step, signature)]) }
    }

    pub fn region(&self) -> RegionId {
        self.region
    }

    pub fn count(&self) -> usize {
        self.steps.values().map(Receipts::count).sum()
    }

    pub fn has(&self, server: ServerId, step: u32) -> bool {
        self.steps.get(&step).is_some_and(|it| it.is_signed_by(server))
    }

    /// The latest step that a server has pledged for.
    pub fn last_step(&self, server: ServerId) -> Option<u32> {
        self.steps.keys().copied().rfind(|step| self.has(server, *step))
    }

    /// A step for which a quorum of this roster has pledged.
    pub fn agreed_step(&self, world: &World, roster: &[ServerId]) -> Option<u32> {
        self.steps.keys().copied().find(|step| {
            let has = |it: &&ServerId| self.has(**it, *step) || self.has(**it, Self::EVERY_STEP);
            roster.iter().filter(has).count() >= world.quorum()
        })
    }

    /// The latest step that these allow a server of this roster, if its own pledge is among them.
    ///
    /// They must make stairs: one server's pledge is for that step or a later one, another's for the step
    /// before, and so on, down to the first step or through f+2 servers. So liars cannot take one
    /// honest server far, and a mate that is not among the top f+1 can always add one more stair.
    /// The pledge of a server that has left the roster is a stair too, but its signer is not one of the f+2.
    pub fn allowed_step(&self, world: &World, roster: &[ServerId]) -> u32 {
        self.top_of_stairs(roster, world.f() + 2)
    }

    /// The latest step at whose end a mate can still add a stair.
    pub fn followed_step(&self, world: &World, roster: &[ServerId]) -> u32 {
        self.top_of_stairs(roster, world.f() + 1)
    }

    /// The stairs end at the first step, or once they have gone through this many `members` of the roster.
    fn top_of_stairs(&self, roster: &[ServerId], mut members: usize) -> u32 {
        // A pledge for an earlier step counts as none, or a liar could lower the stairs.
        let floor = Self::FIRST_STEP - 1;
        let signers = BTreeSet::from_iter(self.steps.values().flat_map(Receipts::signers));
        let stair = |it| (self.last_step(it).unwrap_or_default().max(floor), roster.contains(&it));
        let mut stairs = Vec::from_iter(signers.into_iter().map(stair).chain([(floor, true)]));
        stairs.sort_unstable();
        let mut top = u32::MAX;
        for ((step, is_member), below) in stairs.into_iter().rev().zip(0..) {
            top = top.min(step.saturating_add(below));
            members -= usize::from(is_member);
            if members == 0 {
                break;
            }
        }
        top
    }

    /// As [`Receipts::gather`]. Pledges for another region are false.
    pub fn gather(
        &mut self,
        world: &World,
        (schedule, offered): (Hash, &Self),
        counts: impl Fn(ServerId) -> bool,
    ) -> Result<u64, ProofError> {
        let mut checks = 0;
        // An honest server has trimmed them to one step, and one more for each server of two rosters.
        for (step, signatures) in offered.steps.iter().take(2 * world.group_size() + 1) {
            let (subject, held) = (Self::subject(schedule, self.region, *step), &mut self.steps);
            checks +=
                held.entry(*step).or_default().gather(world, (subject, signatures), &counts)?;
        }
        self.retain(|_| true);
        Ok(checks)
    }

    /// Keeps those for this step, and each server's latest.
    pub fn trim(&mut self, kept_step: u32) {
        let mut seen = BTreeSet::new();
        for (step, signatures) in self.steps.iter_mut().rev() {
            signatures.retain(|server| seen.insert(server) || *step == kept_step);
        }
        self.retain(|_| true);
    }

    pub fn retain(&mut self, counts: impl Fn(ServerId) -> bool) {
        self.steps.retain(|_, signatures| {
            signatures.retain(&counts);
            signatures.count() > 0
        });
    }

    fn subject(schedule: Hash, region: RegionId, step: u32) -> Hash {
        Hash::of(Domain::SchedulePledge, &(schedule, region, step))
    }
}

/// A schedule that a server has pledged for, with what it takes to have its mates do the same.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledged {
    pub signed: Arc<SignedSchedule>,
    pub receipts: Receipts,
    pub pledges: Pledges,
    /// The step at whose end the server holds its region.
    pub step: u32,
    /// If the region passes that all the same, it holds it at each further step up to this one.
    pub last_step: u32,
}

impl Pledged {
    /// A server has at most one with each key.
    pub fn key(&self) -> (Rank, RegionId) {
        (self.signed.schedule.rank(), self.pledges.region)
    }
}
