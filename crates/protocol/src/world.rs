//! A charter that has been checked, in three parts. The [`World`] itself holds what never changes:
//! the id, the map, f and the tick rate. Its [`Edition`]s say who the members are, and its first
//! [`Schedule`] says when ticks are due until the agencies sign another.

mod check;
mod signposts;

use std::{
    collections::BTreeSet,
    fmt,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use signposts::Signposts;

use crate::*;

/// What never changes about a region. Who runs it is for the [`Edition`] to say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MapRegion {
    pub bounds: Rect,
    pub genesis: CheckpointId,
}

#[derive(Debug)]
pub struct World {
    id: Hash,
    name: String,
    tick_hz: u32,
    f: u8,
    origin: [f64; 2],
    limits: Limits,
    parent: Option<Parent>,
    bounds: Rect,
    regions: Vec<MapRegion>,
    neighbours: Vec<Vec<RegionId>>,
    signposts: Signposts,
    /// Every edition that this copy knows, from the first. The list only grows, so all who share the
    /// copy learn of an amendment together, and no reference to an edition goes stale.
    editions: boxcar::Vec<Arc<Edition>>,
    /// Locked while an edition is added.
    amending: Mutex<Keeper>,
    assembled_unix_ms: u64,
    first_schedule: Arc<Schedule>,
    first_entry: Hashed<ClockEntry>,
}

type Keep = dyn Fn(&World) + Send + Sync;

/// See [`World::on_amendment`].
#[derive(Clone, Default)]
struct Keeper(Option<Arc<Keep>>);

impl fmt::Debug for Keeper {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Keeper")
    }
}

impl World {
    pub fn new(charter: Charter) -> Result<Self, CharterError> {
        check::settings(&charter)?;
        let keys = check::keys(&charter)?;
        check::groups(&charter)?;
        let (bounds, neighbours) = check::tiling(&charter)?;
        let on_map = |plan: &RegionPlan| MapRegion { bounds: plan.bounds, genesis: plan.genesis };
        let (id, regions) = (charter.id(), Vec::from_iter(charter.regions.iter().map(on_map)));
        Ok(Self {
            id,
            editions: boxcar::vec![Arc::new(Edition::first(&charter, id, keys))],
            amending: Mutex::default(),
            first_schedule: Arc::new(Schedule::of(&charter)),
            first_entry: Hashed::new(ClockEntry::first(&charter)),
            assembled_unix_ms: charter.assembled_unix_ms,
            name: charter.name,
            tick_hz: charter.tick_hz,
            f: charter.f,
            origin: charter.origin,
            limits: charter.limits,
            parent: charter.parent.clone(),
            bounds,
            signposts: Signposts::new(bounds, (&regions, &neighbours)),
            regions,
            neighbours,
        })
    }

    /// A copy of the charter that the world was made from, for writing it down again.
    pub fn to_charter(&self) -> Charter {
        self.charter_with(self.first_edition())
    }

    /// A charter like this world's, but with the members of one of its editions.
    pub fn charter_with(&self, edition: &Edition) -> Charter {
        let plan = |region| RegionPlan {
            bounds: self.region(region).bounds,
            servers: BTreeSet::from_iter(edition.group(region)).into_iter().copied().collect(),
            first_leader: edition.named_leader(region),
            steward: edition.steward(region),
            genesis: self.region(region).genesis,
        };
        Charter {
            format: edition.format(),
            name: self.name.clone(),
            assembled_unix_ms: self.assembled_unix_ms,
            start_unix_ms: self.start_unix_ms(),
            tick_hz: self.tick_hz,
            f: self.f,
            origin: self.origin,
            limits: self.limits,
            parent: self.parent(),
            agencies: edition.agencies().to_vec(),
            servers: edition.servers().to_vec(),
            regions: self.region_ids().map(plan).collect(),
        }
    }

    /// The newest edition that is known here, which a region may not have adopted yet. To judge a
    /// header or a vote, use [`World::edition_named`].
    pub fn edition(&self) -> &Edition {
        &self.editions[self.editions.count() - 1]
    }

    /// The members that the charter lists.
    pub fn first_edition(&self) -> &Edition {
        &self.editions[0]
    }

    /// The amendments after this edition, in order.
    pub fn amendments_after(&self, id: EditionId) -> impl Iterator<Item = &Arc<Enacted>> {
        (id.index() + 1..self.editions.count()).filter_map(|n| self.editions[n].enacted())
    }

    /// A copy that knows what this one does, and learns of later amendments by itself.
    pub fn detached(&self) -> Arc<Self> {
        Arc::new(Self {
            name: self.name.clone(),
            regions: self.regions.clone(),
            neighbours: self.neighbours.clone(),
            signposts: self.signposts.clone(),
            editions: self.editions.clone(),
            amending: Mutex::new(self.keeper().clone()),
            first_schedule: self.first_schedule.clone(),
            first_entry: self.first_entry.clone(),
            parent: self.parent(),
            ..*self
        })
    }

    /// Has `keep` called whenever this copy, or one that is detached from it later, learns of an
    /// amendment, so that it can be saved.
    pub fn on_amendment(&self, keep: impl Fn(&Self) + Send + Sync + 'static) {
        self.keeper().0 = Some(Arc::new(keep));
    }

    fn keeper(&self) -> MutexGuard<'_, Keeper> {
        self.amending.lock().expect("nothing panics while holding the lock")
    }

    /// Does nothing if another user of this copy has just added it.
    pub(crate) fn add_edition(&self, edition: Edition) -> Result<(), AmendmentError> {
        let keeper = self.keeper();
        match self.edition_named(edition.id()) {
            None => {
                self.editions.push(Arc::new(edition));
                keeper.0.iter().for_each(|keep| keep(self));
            }
            Some(known) if known.hash() == edition.hash() => {}
            Some(_) => {
                let (amends, newest) = (EditionId(edition.id().0 - 1), self.edition().id());
                return Err(AmendmentError::Outdated { amends, newest });
            }
        }
        Ok(())
    }

    /// `None` for an edition that this copy of the world does not know.
    pub fn edition_named(&self, id: EditionId) -> Option<&Edition> {
        self.editions.get(id.index()).map(|edition| &**edition)
    }

    /// The charter's own schedule. The one in force may be newer, so ask a client or a server.
    pub fn first_schedule(&self) -> &Arc<Schedule> {
        &self.first_schedule
    }

    /// The entry that the clock's log begins with.
    pub fn first_entry(&self) -> &Hashed<ClockEntry> {
        &self.first_entry
    }

    /// Whether its council must be [founded](Founding) before it can vote.
    pub fn is_older_than_its_council(&self) -> bool {
        self.first_edition().format() <= format8::FORMAT
    }

    /// The start that the charter names, if any.
    pub fn start_unix_ms(&self) -> Option<u64> {
        self.first_schedule.spans().first().map(|span| span.from_us as u64 / 1_000)
    }

    /// The hash of the charter.
    pub fn id(&self) -> Hash {
        self.id
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Ticks in a second of the exercise. For a tick's wall time, ask the [`Schedule`].
    pub fn tick_hz(&self) -> u32 {
        self.tick_hz
    }

    /// The wall time that a new server has to start in.
    pub fn newcomer_time(&self) -> Duration {
        Duration::from_secs(self.limits().newcomer_ticks.into()) / self.tick_hz
    }

    pub fn standby_wait(&self) -> Duration {
        Duration::from_secs(self.limits.standby_s.into())
    }

    /// Longitude and latitude of the south-west corner.
    pub fn origin(&self) -> [f64; 2] {
        self.origin
    }

    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    pub fn parent(&self) -> Option<Parent> {
        self.parent.clone()
    }

    /// The tick of genesis, which has no block: 0, unless the world is a branch.
    pub fn first_tick(&self) -> Tick {
        self.regions[0].genesis.tick
    }

    pub fn bounds(&self) -> Rect {
        self.bounds
    }

    pub fn f(&self) -> usize {
        usize::from(self.f)
    }

    pub fn quorum(&self) -> usize {
        2 * self.f() + 1
    }

    pub fn group_size(&self) -> usize {
        3 * self.f() + 1
    }

    /// In order of id.
    pub fn regions(&self) -> &[MapRegion] {
        &self.regions
    }

    pub fn region_ids(&self) -> impl Iterator<Item = RegionId> + use<> {
        (0..self.regions.len() as u16).map(RegionId)
    }

    pub fn has_region(&self, region: RegionId) -> bool {
        region.index() < self.regions.len()
    }

    /// Panics on an id that is not this world's: check [`World::has_region`] for a peer's.
    pub fn region(&self, region: RegionId) -> &MapRegion {
        &self.regions[region.index()]
    }

    /// The regions that touch this one, at a corner too, in rising order.
    pub fn neighbours(&self, region: RegionId) -> &[RegionId] {
        &self.neighbours[region.index()]
    }

    pub fn region_at(&self, point: Point) -> Option<RegionId> {
        let map = (&self.regions[..], &self.neighbours[..]);
        self.bounds.contains(point).then(|| self.signposts.find(point, map))
    }

    #[cfg(feature = "testing")]
    pub(crate) fn accept_stand_ins(&mut self) {
        let first = self.editions.get_mut(0).expect("a world has a first edition");
        Arc::make_mut(first).accept_stand_ins();
    }

    #[cfg(feature = "testing")]
    pub(crate) fn keep_solo(&mut self) {
        let first = self.editions.get_mut(0).expect("a world has a first edition");
        Arc::make_mut(first).keep_solo();
    }
}
