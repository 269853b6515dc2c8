//! An agency's allowance for a whole patch, which goes to the regions where it is needed.
//!
//! An honest agency is heavy in a few regions and an attacker in all, and one region cannot tell
//! which it has. But the regions of a patch have the same servers, so together they can give an
//! agency a share of those servers. A bucket that runs low *claims* part of `patch_bytes_per_s`.
//! Each claim is lent in full, or all in proportion if together they are more than that.
//! The peak at which a bucket may spend its savings shrinks in the same proportion.
//!
//! The regions add up their claims along a tree of their borders: each tells a neighbour the sum on
//! its own side. That travels in the streams, so no leader has a say in it, and it costs nothing
//! while no bucket is low.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use baton_protocol::*;

/// A new claim is one part in this many of the allowance, and a smaller one is dropped.
const FIRST_CLAIM_PARTS: u64 = 32;
/// A bucket that only makes up its savings claims one part in this many at most, so that it takes
/// little from those whose work would have to wait.
const SAVING_CLAIM_PARTS: u64 = 8;

/// How badly a bucket needs more, at the end of a tick.
#[derive(Clone, Copy)]
pub(crate) enum Need {
    None,
    Saving,
    Low,
    UsedUp,
}

/// In bytes a second. None is zero.
pub(crate) type Claims = BTreeMap<(AgencyId, Claimant), u64>;

pub(crate) struct Lending {
    /// The neighbours that are next to this region in the patch's tree.
    links: Vec<RegionId>,
    staged: Claims,
    committed: Claims,
    /// The claims that have changed in the present tick.
    changed: BTreeSet<(AgencyId, Claimant)>,
    /// The neighbours that are to be told every sum in the present tick.
    restated: BTreeSet<RegionId>,
}

/// The regions that can be reached from `root` without leaving its servers, each with the one from
/// which a breadth-first search comes to it.
fn search_patch(world: &World, edition: &Edition, root: RegionId) -> BTreeMap<RegionId, RegionId> {
    let crew = edition.group(root);
    let is_in_patch = |region| edition.group(region).iter().all(|server| crew.contains(server));
    let (mut parents, mut queue) = (BTreeMap::from([(root, root)]), VecDeque::from([root]));
    while let Some(region) = queue.pop_front() {
        for &next in world.neighbours(region) {
            if !parents.contains_key(&next) && is_in_patch(next) {
                parents.insert(next, region);
                queue.push_back(next);
            }
        }
    }
    parents
}

/// Every region of a patch finds the same tree. Its root is near the middle, to keep it shallow.
fn links(world: &World, edition: &Edition, region: RegionId) -> Vec<RegionId> {
    let patch: Vec<_> = search_patch(world, edition, region).into_keys().collect();
    let parents = search_patch(world, edition, patch[patch.len() / 2]);
    let is_link = |other: &RegionId| {
        parents.get(other) == Some(&region) || parents.get(&region) == Some(other)
    };
    world.neighbours(region).iter().copied().filter(is_link).collect()
}

impl Lending {
    /// `None` if a claim is one that the region cannot have made or heard.
    pub fn restore(
        world: &World,
        edition: &Edition,
        region: RegionId,
        claims: &[((AgencyId, Claimant), u64)],
    ) -> Option<Self> {
        // Neighbours must agree on the tree, and they adopt amendments at different times. So the
        // patches stay those of the charter, wherever their seats go.
        let links = links(world, world.first_edition(), region);
        let is_sound = |&((agency, claimant), amount): &((AgencyId, Claimant), u64)| {
            // A claim may be from before an amendment that lowered the allowance.
            let editions = (0..=edition.id().0).filter_map(|id| world.edition_named(EditionId(id)));
            editions.filter_map(|it| it.agencies().get(agency.index())).any(|agency| match claimant
            {
                Claimant::Here(_) => (1..=agency.quotas.patch_bytes_per_s.into()).contains(&amount),
                Claimant::Beyond(neighbour) => amount > 0 && links.contains(&neighbour),
            })
        };
        if !claims.iter().all(is_sound) {
            return None;
        }
        let staged: BTreeMap<_, _> = claims.iter().copied().collect();
        let (changed, restated) = Default::default();
        Some(Self { links, committed: staged.clone(), staged, changed, restated })
    }

    pub fn committed(&self) -> Vec<((AgencyId, Claimant), u64)> {
        self.committed.iter().map(|(key, amount)| (*key, *amount)).collect()
    }

    /// What a bucket is lent, in bytes a second.
    pub fn lent(&self, agency: AgencyId, budget: Budget, quotas: &Quotas) -> u64 {
        let Some(claim) = self.staged.get(&(agency, Claimant::Here(budget))) else { return 0 };
        let allowance = u64::from(quotas.patch_bytes_per_s);
        claim * allowance / self.sum(agency, None).max(allowance)
    }

    /// The agency's quotas for this tick, with this region's part of its peak for motion.
    pub fn share_peak(&self, agency: AgencyId, quotas: &Quotas, tick_hz: u32) -> Quotas {
        let claim = self.staged.get(&(agency, Claimant::Here(Budget::Motion)));
        let claim = claim.map_or(0, |it| u64::min(*it, quotas.patch_bytes_per_s.into()));
        quotas.with_shared_peak(self.lent(agency, Budget::Motion, quotas), claim, tick_hz)
    }

    /// A claim doubles in each tick of need, and halves once a second otherwise. It falls slowly
    /// because a rise is lent before the other regions have heard of it, so an agency that could
    /// rise again and again would get more than its allowance.
    pub fn adjust(
        &mut self,
        (agency, budget): (AgencyId, Budget),
        quotas: &Quotas,
        need: Need,
        ends_a_second: bool,
    ) {
        let (key, allowance) = ((agency, Claimant::Here(budget)), quotas.patch_bytes_per_s.into());
        let claim = self.staged.get(&key).copied().unwrap_or(0);
        let least = u64::div_ceil(allowance, FIRST_CLAIM_PARTS);
        let (doubled, for_saving) = ((2 * claim).max(least), allowance / SAVING_CLAIM_PARTS);
        let adjusted = match need {
            Need::UsedUp => allowance,
            Need::Low => doubled.min(allowance),
            Need::Saving if claim <= for_saving => doubled.min(for_saving),
            _ if !ends_a_second => claim,
            _ if claim / 2 < least => 0,
            _ => claim / 2,
        };
        // An amendment may have lowered the allowance.
        let adjusted = adjusted.min(allowance);
        if adjusted != claim {
            self.set(key, adjusted);
        }
    }

    /// Takes in the claims of a neighbour's batch. Only a link of the tree has a say.
    pub fn hear(&mut self, edition: &Edition, from: RegionId, claims: &[(AgencyId, u64)]) {
        for &(agency, amount) in claims {
            if self.links.contains(&from) && agency.index() < edition.agencies().len() {
                self.set((agency, Claimant::Beyond(from)), amount);
            }
        }
    }

    /// Forgets the claims beyond a border that has been severed, since they will never be withdrawn.
    pub fn sever(&mut self, edition: &Edition, neighbour: RegionId) {
        edition.agency_ids().for_each(|agency| self.set((agency, Claimant::Beyond(neighbour)), 0));
    }

    /// Has a neighbour that may have missed news told every agency's sum, even one of zero.
    pub fn restate(&mut self, neighbour: RegionId) {
        self.restated.insert(neighbour);
    }

    /// What to tell each link at the end of a tick: the sums that have changed for it. Once a second
    /// the region's own claims count as changed, so that a batch that was lost is soon missed.
    pub fn take_news(
        &mut self,
        edition: &Edition,
        ends_a_second: bool,
    ) -> Vec<(RegionId, Vec<(AgencyId, u64)>)> {
        let mut changed = std::mem::take(&mut self.changed);
        let restated = std::mem::take(&mut self.restated);
        if ends_a_second {
            changed.extend(self.staged.keys().filter(|(_, it)| matches!(it, Claimant::Here(_))));
        }
        let news_for = |&link: &RegionId| {
            let on_our_side = changed.iter().filter(|(_, it)| *it != Claimant::Beyond(link));
            let mut agencies: BTreeSet<_> = on_our_side.map(|(agency, _)| *agency).collect();
            if restated.contains(&link) {
                agencies.extend(edition.agency_ids());
            }
            let sums = agencies.iter().map(|agency| (*agency, self.sum(*agency, Some(link))));
            (!agencies.is_empty()).then(|| (link, sums.collect()))
        };
        self.links.iter().filter_map(news_for).collect()
    }

    /// All of an agency's claims in the patch, but for those that lie beyond one link.
    fn sum(&self, agency: AgencyId, except: Option<RegionId>) -> u64 {
        let all = self.staged.range((agency, Claimant::Here(Budget::Commands))..);
        all.take_while(|((whose, _), _)| *whose == agency)
            .filter(|((_, claimant), _)| Some(*claimant) != except.map(Claimant::Beyond))
            .fold(0, |sum, (_, amount)| sum.saturating_add(*amount))
    }

    fn set(&mut self, key: (AgencyId, Claimant), amount: u64) {
        let before = match amount {
            0 => self.staged.remove(&key),
            _ => self.staged.insert(key, amount),
        };
        if before.unwrap_or(0) != amount {
            self.changed.insert(key);
        }
    }

    pub fn commit(&mut self) {
        self.committed.clone_from(&self.staged);
    }

    pub fn swap_committed(&mut self, other: &mut Claims) {
        std::mem::swap(&mut self.committed, other);
    }

    pub fn undo(&mut self) {
        self.staged.clone_from(&self.committed);
        self.restated.clear();
    }
}
