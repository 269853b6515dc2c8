//! How many entities are where, over an area too large to subscribe to.
//!
//! Subscribing to a region costs every event in it. Counting it from its certified checkpoints
//! costs one download a minute, and six bytes for each entity.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use baton_client::{Client, Error, Mirror};
use baton_protocol::*;
use baton_setup::{Projection, metres};
use serde::Serialize;
use tokio::{sync::Semaphore, time::timeout};

use crate::{
    filter::Filter,
    mirror::{CHECKPOINT_TIME, Picture},
    seen::Seen,
    work::blocking,
};

const IDLE: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_secs(5);
/// So many regions are played on to a pause at once. All of a large world's would put the gateway behind.
static PLAYERS: Semaphore = Semaphore::const_new(8);
/// A region that keeps a player waiting for this long gives up its turn.
const PLAY_PATIENCE: Duration = Duration::from_secs(30);

/// Where everything was at each wanted region's newest checkpoint, or at the tick at which the clock is paused.
#[derive(Default)]
pub struct Census(Mutex<BTreeMap<RegionId, Entry>>);

struct Entry {
    wanted: Instant,
    count: Option<Arc<Count>>,
}

pub struct Count {
    pub tick: Tick,
    pub live: usize,
    pub closed: Kinds,
    /// Each entity's kind and place, in 65,536ths of the region's sides.
    pub dots: Vec<(Kind, [u16; 2])>,
}

/// Some regions at one tick, and others at their last checkpoints. One that is in neither is being counted.
pub struct Survey {
    pub picture: Picture,
    pub counts: BTreeMap<RegionId, Arc<Count>>,
}

#[derive(Serialize)]
pub struct Density {
    #[serde(skip)]
    area: Rect,
    #[serde(skip)]
    kinds: Kinds,
    bbox_m: [f64; 4],
    bbox: [f64; 4],
    columns: u32,
    rows: u32,
    counts: Vec<u32>,
    fire: Vec<u32>,
    regions: Vec<Source>,
    loading: Vec<RegionId>,
}

#[derive(Serialize)]
struct Source {
    region: RegionId,
    tick: Tick,
    live: bool,
}

impl Census {
    /// Keeps counting these regions for a while, or starts to. Returns the counts that it has.
    pub fn want(
        self: &Arc<Self>,
        client: &Arc<Client>,
        regions: impl Iterator<Item = RegionId>,
    ) -> BTreeMap<RegionId, Arc<Count>> {
        let (mut entries, wanted, mut counts) = (self.entries(), Instant::now(), BTreeMap::new());
        for region in regions {
            let start = || {
                tokio::spawn(self.clone().keep_counting(client.clone(), region));
                Entry { wanted, count: None }
            };
            let entry = entries.entry(region).or_insert_with(start);
            entry.wanted = wanted;
            counts.extend(entry.count.clone().map(|count| (region, count)));
        }
        counts
    }

    async fn keep_counting(self: Arc<Self>, client: Arc<Client>, region: RegionId) {
        let world = client.world();
        let Limits { checkpoint_ticks, checkpoint_delay_ticks, .. } = *world.limits();
        let mut next = Tick(0);
        let mut counted = None;
        while !self.forget_if_idle(region) {
            let time = client.time();
            let is_paused = time.is_confirmed() && matches!(time.phase, Phase::Paused { .. });
            if is_paused && counted.is_some_and(|tick| tick < time.tick) {
                if let Ok(count) = count_at(&client, region, time.tick).await {
                    counted = Some(self.keep(region, count));
                }
            } else if time.tick >= next
                && let Ok(checkpoint) =
                    client.checkpoint(region, Tick::NEVER, CHECKPOINT_TIME).await
            {
                let world = world.clone();
                let count = blocking(move || Count::new(&Mirror::new(&world, checkpoint))).await;
                next = count.tick.plus(checkpoint_ticks).plus(checkpoint_delay_ticks);
                if counted.is_none_or(|tick| tick < count.tick) {
                    counted = Some(self.keep(region, count));
                }
            }
            tokio::time::sleep(RETRY).await;
        }
    }

    fn keep(&self, region: RegionId, count: Count) -> Tick {
        let tick = count.tick;
        self.entries().entry(region).and_modify(|entry| entry.count = Some(count.into()));
        tick
    }

    fn forget_if_idle(&self, region: RegionId) -> bool {
        let is_idle = |_: &RegionId, entry: &mut Entry| entry.wanted.elapsed() > IDLE;
        self.entries().extract_if(region..=region, is_idle).count() > 0
    }

    fn entries(&self) -> MutexGuard<'_, BTreeMap<RegionId, Entry>> {
        self.0.lock().expect("counting does not panic")
    }
}

/// No checkpoint comes in a pause, so the region is played on from its last one.
async fn count_at(client: &Client, region: RegionId, tick: Tick) -> Result<Count, Error> {
    let _turn = PLAYERS.acquire().await;
    let (world, checkpoint) =
        (client.world().clone(), client.checkpoint(region, tick, PLAY_PATIENCE).await?);
    let mut mirror = blocking(move || Mirror::new(&world, checkpoint)).await;
    let blocks = client.subscribe(region, Some(mirror.tick().next()))?;
    while mirror.tick() < tick {
        let block = timeout(PLAY_PATIENCE, blocks.next_async()).await;
        let block = block.map_err(|_| Error::TimedOut(vec![region]))??;
        mirror.apply_until(&block, tick)?;
    }
    Ok(blocking(move || Count::new(&mirror)).await)
}

impl Count {
    /// All that the region holds by its own account: live, set aside, or released with no verdict yet.
    pub fn new(mirror: &Mirror) -> Self {
        let Rect { min, max } = mirror.reckoning().bounds;
        let share = |at: i32, min: i32, max: i32| {
            ((i64::from(at) - i64::from(min)) * 65_536 / i64::from(max - min)) as u16
        };
        let here = mirror.entities().chain(mirror.set_aside());
        let here = here.map(|entity| (entity.kind, mirror.position(entity)));
        let crossing = mirror.frozen().flat_map(|frozen| {
            frozen.members().map(|entity| (entity.kind, mirror.frozen_position(frozen)))
        });
        let dot = |(kind, Point { x, y })| (kind, [share(x, min.x, max.x), share(y, min.y, max.y)]);
        let (tick, live, closed) = (mirror.tick(), mirror.entities().len(), mirror.closed());
        Self { tick, live, closed, dots: here.chain(crossing).map(dot).collect() }
    }
}

impl Density {
    pub fn new(world: &World, filter: &Filter, columns: u32, rows: u32) -> Self {
        let Rect { min, max } = filter.area;
        let [[west, south], [east, north]] =
            [min, max].map(|corner| Projection::new(world.origin()).lon_lat(corner));
        let cells = vec![0; (columns * rows) as usize];
        Self {
            area: filter.area,
            kinds: filter.kinds,
            bbox_m: [min.x, min.y, max.x, max.y].map(metres),
            bbox: [west, south, east, north],
            columns,
            rows,
            counts: cells.clone(),
            fire: cells,
            regions: Vec::new(),
            loading: Vec::new(),
        }
    }

    /// Counts those of the filter's regions that are live anyway, and returns the others.
    pub fn add_live(&mut self, picture: &Picture, filter: &Filter) -> Vec<RegionId> {
        let mut add = |seen: Seen| self.add(seen.entity.kind, seen.position);
        picture.visit(filter, &mut add);
        picture.set_aside(filter).into_iter().for_each(add);
        let mut others = Vec::new();
        for region in filter.regions.iter().copied() {
            let Some(view) = picture.view(region) else {
                others.push(region);
                continue;
            };
            let live = view.tick() == picture.tick();
            self.regions.push(Source { region, tick: view.tick(), live });
        }
        others
    }

    pub fn add_counted(&mut self, world: &World, region: RegionId, count: Option<Arc<Count>>) {
        let Some(count) = count else {
            return self.loading.push(region);
        };
        let Rect { min, max } = world.region(region).bounds;
        let at = |share: u16, min: i32, max: i32| {
            min + ((i64::from(share) * i64::from(max - min)) >> 16) as i32
        };
        for (kind, [x, y]) in count.dots.iter().copied() {
            self.add(kind, Point { x: at(x, min.x, max.x), y: at(y, min.y, max.y) });
        }
        self.regions.push(Source { region, tick: count.tick, live: false });
    }

    fn add(&mut self, kind: Kind, point: Point) {
        if !self.kinds.contains(kind) || !self.area.contains(point) {
            return;
        }
        let Rect { min, max } = self.area;
        let cell = |at: i32, min: i32, max: i32, cells: u32| {
            (at - min) as usize * cells as usize / (max - min) as usize
        };
        let column = cell(point.x, min.x, max.x, self.columns);
        let row = cell(point.y, min.y, max.y, self.rows);
        let grid = if kind == Kind::Fire { &mut self.fire } else { &mut self.counts };
        grid[row * self.columns as usize + column] += 1;
    }
}
