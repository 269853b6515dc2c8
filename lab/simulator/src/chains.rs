//! How a seed's regions are put on chains. Its digit for 10^16 says that.

/// Added to any seed, it gives the same world and faults with a chain for each region.
pub const SOLO_SEEDS: u64 = 10_u64.pow(16);
/// Added to any seed, it gives up to nine regions on one or two crews, and the lies that need siblings.
pub const CREW_SEEDS: u64 = 2 * SOLO_SEEDS;
/// The same worlds with a chain for each region. If the seed has amendments, one of them merges those.
pub const MERGING_SEEDS: u64 = 3 * SOLO_SEEDS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chains {
    /// Each region's group is drawn by itself, and some turn out alike.
    ByChance,
    Solo,
    Crews,
    Merging,
}

impl Chains {
    /// Also returns the rest of the seed.
    pub fn of(seed: u64) -> (Self, u64) {
        match seed / SOLO_SEEDS % 10 * SOLO_SEEDS {
            SOLO_SEEDS => (Self::Solo, seed - SOLO_SEEDS),
            CREW_SEEDS => (Self::Crews, seed - CREW_SEEDS),
            MERGING_SEEDS => (Self::Merging, seed - MERGING_SEEDS),
            _ => (Self::ByChance, seed),
        }
    }

    pub fn has_large_crews(self) -> bool {
        matches!(self, Self::Crews | Self::Merging)
    }

    pub fn begin_solo(self) -> bool {
        matches!(self, Self::Solo | Self::Merging)
    }
}
