//! What the agencies consent to when they name a recorder.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Agency, AgencyId, Domain, Hash, Height, RegionId, World};

/// The hash of a recorder's terms. One that is dropped and named again has another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RecorderId(Hash);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecorderTerms {
    pub agency: AgencyId,
    /// No other of that agency's has it.
    pub name: String,
    pub regions: RegionSet,
    /// For how many seconds of exercise it may be behind.
    pub hold_s: u32,
    /// The council's newest entry when its agency asked.
    pub asked_at: Height,
}

impl RecorderTerms {
    pub fn id(&self) -> RecorderId {
        RecorderId(Hash::of(Domain::RecorderTerms, self))
    }

    pub(super) fn are_sound(&self, world: &World) -> bool {
        let ends_in_a_region = self.regions.0.last().is_some_and(|byte| *byte != 0);
        Agency::is_name(&self.name)
            && self.hold_s > 0
            && ends_in_a_region
            && self.regions.0.len() <= world.region_ids().count().div_ceil(8)
            && self.regions.iter().all(|region| world.has_region(region))
    }
}

/// Gives each recorder's hold in ticks. Keeping, holding and warning all go by it.
#[derive(Clone, Copy, Debug)]
pub struct Holds {
    pub(crate) tick_hz: u32,
    /// No hold is shorter than the lease.
    pub(crate) lease_ticks: u32,
}

impl Holds {
    pub fn of(self, terms: &RecorderTerms) -> u32 {
        terms.hold_s.saturating_mul(self.tick_hz).max(self.lease_ticks)
    }
}

/// A bit for each region, since every entry of the council carries it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegionSet(Vec<u8>);

impl RegionSet {
    pub fn contains(&self, region: RegionId) -> bool {
        self.0.get(region.index() / 8).is_some_and(|byte| byte & (1 << (region.0 % 8)) != 0)
    }

    pub fn iter(&self) -> impl Iterator<Item = RegionId> {
        let all = (0..=u16::MAX).take(8 * self.0.len()).map(RegionId);
        all.filter(|region| self.contains(*region))
    }
}

impl FromIterator<RegionId> for RegionSet {
    fn from_iter<I: IntoIterator<Item = RegionId>>(regions: I) -> Self {
        let mut bytes = Vec::new();
        for region in regions {
            bytes.resize(bytes.len().max(region.index() / 8 + 1), 0);
            bytes[region.index() / 8] |= 1 << (region.0 % 8);
        }
        Self(bytes)
    }
}
