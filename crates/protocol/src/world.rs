//! A charter that has been checked, in three parts. The [`World`] itself holds what never changes:
//! the id, the map, f and the tick rate. Its [`Edition`] says who the members are, and its first
//! [`Schedule`] says when ticks are due until the agencies sign another.

mod check;

use std::sync::Arc;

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
    edition: Edition,
    assembled_unix_ms: u64,
    first_schedule: Arc<Schedule>,
}

impl World {
    pub fn new(charter: Charter) -> Result<Self, CharterError> {
        check::settings(&charter)?;
        let keys = check::keys(&charter)?;
        check::groups(&charter)?;
        let (bounds, neighbours) = check::tiling(&charter)?;
        let on_map = |plan: &RegionPlan| MapRegion { bounds: plan.bounds, genesis: plan.genesis };
        Ok(Self {
            id: Hash::of(Domain::World, &charter),
            edition: Edition::first(&charter, keys),
            first_schedule: Arc::new(Schedule::of(&charter)),
            assembled_unix_ms: charter.assembled_unix_ms,
            name: charter.name,
            tick_hz: charter.tick_hz,
            f: charter.f,
            origin: charter.origin,
            limits: charter.limits,
            parent: charter.parent,
            bounds,
            regions: charter.regions.iter().map(on_map).collect(),
            neighbours,
        })
    }

    /// A copy of the charter that the world was made from, for writing it down again.
    pub fn to_charter(&self) -> Charter {
        let edition = &self.edition;
        let plan = |region| RegionPlan {
            bounds: self.region(region).bounds,
            servers: edition.group(region).to_vec(),
            first_leader: edition.first_leader(region),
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
            parent: self.parent,
            agencies: edition.agencies().to_vec(),
            servers: edition.servers().to_vec(),
            regions: self.region_ids().map(plan).collect(),
        }
    }

    /// The members as they are now. To judge a header or a vote, use [`World::edition_named`].
    pub fn edition(&self) -> &Edition {
        &self.edition
    }

    /// `None` for an edition that this copy of the world does not know.
    pub fn edition_named(&self, id: EditionId) -> Option<&Edition> {
        (id == self.edition.id()).then_some(&self.edition)
    }

    /// The charter's own schedule. The one in force may be newer, so ask a client or a server.
    pub fn first_schedule(&self) -> &Arc<Schedule> {
        &self.first_schedule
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

    /// Longitude and latitude of the south-west corner.
    pub fn origin(&self) -> [f64; 2] {
        self.origin
    }

    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    pub fn parent(&self) -> Option<Parent> {
        self.parent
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
        self.region_ids().find(|region| self.region(*region).bounds.contains(point))
    }

    #[cfg(feature = "testing")]
    pub(crate) fn accept_stand_ins(&mut self) {
        self.edition.accept_stand_ins();
    }
}
