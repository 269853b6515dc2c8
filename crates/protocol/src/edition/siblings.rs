//! Which regions share a chain.
//!
//! Regions are *siblings* if they have had the same servers in the same seats in every edition so far.
//! So an amendment can only split a chain, which takes no agreement between chains and makes none wait.

use std::{collections::BTreeMap, sync::Arc};

use crate::{Edition, RegionId};

/// The most regions on one chain. A larger patch has several chains.
pub const SIBLINGS_MAX: usize = 32;

/// By region: all the regions of its chain, in rising order.
#[derive(Clone, Debug, Default)]
pub(super) struct Siblings(Vec<Arc<[RegionId]>>);

impl Siblings {
    /// Every region by itself.
    pub fn none(edition: &Edition) -> Self {
        Self::by(edition, |region| region)
    }

    /// Those that have the same group.
    pub fn at_first(edition: &Edition) -> Self {
        Self::by(edition, |region| edition.group(region))
    }

    /// Parts those that no longer have the same group.
    pub fn within(&self, edition: &Edition) -> Self {
        Self::by(edition, |region| (self.of(region)[0], edition.group(region)))
    }

    fn by<K: Ord>(edition: &Edition, key: impl Fn(RegionId) -> K) -> Self {
        let mut alike = BTreeMap::<K, Vec<RegionId>>::new();
        for region in (0..edition.groups().len() as u16).map(RegionId) {
            alike.entry(key(region)).or_default().push(region);
        }
        let mut chains = vec![Arc::default(); edition.groups().len()];
        for regions in alike.values() {
            let size = regions.len().div_ceil(regions.len().div_ceil(SIBLINGS_MAX));
            for chain in regions.chunks(size).map(Arc::<[RegionId]>::from) {
                chain.iter().for_each(|region| chains[region.index()] = chain.clone());
            }
        }
        Self(chains)
    }

    pub fn of(&self, region: RegionId) -> &[RegionId] {
        self.0.get(region.index()).map_or(&[], |chain| chain)
    }
}
