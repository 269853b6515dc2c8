//! Makes honest histories: real regions with no consensus, each at its own pace, with slow borders,
//! tight quotas and one busy client.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use baton_audit::*;
use baton_protocol::{testing::Fixture, *};
use baton_region::{Region, StandardRules};
use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::client::{Client, random_spawn};

pub const TICKS: u32 = 200;
pub const PER_REGION: u16 = 24;

type Border = (RegionId, RegionId);

pub struct Run {
    pub fixture: Fixture,
    pub entries: Vec<Entry>,
    rng: ChaCha8Rng,
    regions: Vec<Region>,
    client: Client,
    in_flight: BTreeMap<Border, VecDeque<Hashed<Batch>>>,
    cut_until: BTreeMap<Border, Tick>,
    verdicts: BTreeMap<Border, Vec<(Tick, Verdict)>>,
    /// Each region's checkpoint that is still to be vouched for.
    unvouched: BTreeMap<RegionId, (CheckpointId, Bytes)>,
    checkpoints: Vec<Checkpoint>,
}

fn populate(rng: &mut ChaCha8Rng, bounds: Rect, world: Rect) -> Vec<Entity> {
    let entity = |n: u16| {
        let Spawn { kind, at, speed, plan, attributes, .. } = random_spawn(rng, bounds, world);
        let entity = Entity { speed, plan, attributes, ..Entity::still(kind, AgencyId(n % 2), at) };
        let invited = (kind != Kind::Person).then_some(AgencyId(1 - n % 2));
        let start = Tick(if n.is_multiple_of(6) { rng.random_range(1..TICKS) } else { 0 });
        StandardRules::set_off(Entity { invited, ..entity }, start, 20)
    };
    (0..PER_REGION).map(entity).collect()
}

impl Run {
    pub fn play(seed: u64, columns: u16, rows: u16) -> Self {
        Self::play_until(Tick(TICKS), seed, columns, rows)
    }

    pub fn play_until(end: Tick, seed: u64, columns: u16, rows: u16) -> Self {
        Self::new(seed, columns, rows, Quotas::LIFTED.records_max).finish(end)
    }

    /// Many clients command each entity, and few of their dedup counters may arrive at a time.
    pub fn play_with_many_clients(end: Tick, seed: u64) -> Self {
        let mut run = Self::new(seed, 2, 2, 60);
        run.client.aliases = 40;
        run.finish(end)
    }

    fn finish(self, end: Tick) -> Self {
        let mut run = self;
        let ids: Vec<_> = run.fixture.world.region_ids().collect();
        while run.regions.iter().any(|region| region.tip().tick < end) {
            let id = ids[run.rng.random_range(0..ids.len())];
            let slowest = run.regions.iter().map(|region| region.tip().tick).min().unwrap();
            let limit = slowest.plus(8).min(end);
            let ticks =
                run.rng.random_range(1..=3).min(limit.since(run.regions[id.index()].tip().tick));
            if ticks > 0 {
                run.block(id, ticks);
            }
        }
        let snapshots: Vec<_> = run.checkpoints.iter().map(|state| run.snapshot(state)).collect();
        run.entries.extend(snapshots);
        run
    }

    fn new(seed: u64, columns: u16, rows: u16, records_max: u32) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let side = |count: u16| i32::from(count) * Fixture::REGION_SIDE_MM;
        let whole = Rect { min: Point::default(), max: Point { x: side(columns), y: side(rows) } };
        let adjust = |charter: &mut Charter| {
            for Agency { quotas, .. } in &mut charter.agencies {
                (quotas.entities_max, quotas.records_max) = (16, records_max);
            }
            if seed % 4 == 3 {
                charter.agencies[1].quotas.motion_bytes_per_s = 200;
                charter.agencies[0].quotas.motion_bytes_per_tick = 50;
            }
            charter.limits = Limits {
                open_releases: if seed % 4 == 2 { 100 } else { 4 },
                border_bytes_per_s: if seed % 4 == 2 { 3_000 } else { u32::MAX },
                open_ticks: 12,
                checkpoint_ticks: 20,
                checkpoint_delay_ticks: 4,
                keep_ticks: 100,
                ..Limits::default()
            };
        };
        let fixture =
            Fixture::with(columns, rows, 1, |_, at| populate(&mut rng, at, whole), adjust);
        let (mut regions, mut entries, mut client) = (Vec::new(), Vec::new(), Client::default());
        for (region, bytes) in fixture.world.region_ids().zip(&fixture.genesis) {
            let rules = Arc::new(StandardRules);
            regions.push(Region::restore(fixture.world.clone(), rules, region, bytes).unwrap());
            entries.push(Entry::Genesis { region, bytes: bytes.clone().into() });
            let residents = decode::<Checkpoint>(bytes).unwrap().residents;
            residents.iter().for_each(|resident| client.learn(&resident.entity));
        }
        let (in_flight, cut_until, verdicts, unvouched, checkpoints) = Default::default();
        Self {
            fixture,
            entries,
            rng,
            regions,
            client,
            in_flight,
            cut_until,
            verdicts,
            unvouched,
            checkpoints,
        }
    }

    fn block(&mut self, id: RegionId, ticks: u32) {
        let now = self.regions[id.index()].tip().tick;
        let ticks = (1..=ticks).map(|step| self.inputs(id, now.plus(step))).collect();
        let region = &mut self.regions[id.index()];
        let staged =
            region.stage(Seat(0), &Inputs { ticks, rejoins: Vec::new(), amending: None }).unwrap();
        let committed = region.commit();
        let commit = Arc::new(self.fixture.certify((*staged.header).clone()));
        let block = CertifiedBlock { commit: commit.clone(), changes: staged.changes };
        let Header { first_tick, last_tick, checkpoint, .. } = *staged.header;
        let (watcher, header) = (WatcherId(0), staged.header.hash());
        self.entries.push(Entry::Delivered { watcher, region: id, first_tick, last_tick, header });
        self.entries.push(Entry::Block(block.clone()));
        self.client.read(&block, &mut self.entries);
        for (to, _, batches) in committed.sent {
            let verdicts = batches.iter().flat_map(|b| b.verdicts.iter().map(|v| (b.tick, *v)));
            self.verdicts.entry((to, id)).or_default().extend(verdicts);
            self.in_flight.entry((id, to)).or_default().extend(batches);
        }
        if self.unvouched.get(&id).is_some_and(|(waiting, _)| *waiting == checkpoint) {
            let (_, bytes) = self.unvouched.remove(&id).unwrap();
            self.entries.push(Entry::Checkpoint { proof: commit, bytes });
        }
        if let Some((name, bytes)) = committed.checkpoint.map(|capture| capture.encode()) {
            self.checkpoints.push(decode(&bytes).unwrap());
            self.unvouched.insert(id, (name, bytes.into()));
        }
    }

    fn inputs(&mut self, id: RegionId, tick: Tick) -> TickInputs {
        let mut inputs = TickInputs::default();
        let world = &self.fixture.world;
        for &from in world.neighbours(id) {
            let cut_until = self.cut_until.entry((from, id)).or_default();
            if self.rng.random_ratio(1, 80) {
                *cut_until = tick.plus(self.rng.random_range(5..30));
            }
            let stream = self.in_flight.entry((from, id)).or_default();
            while let Some(batch) = stream.pop_front_if(|b| b.tick < tick && *cut_until < tick) {
                inputs.batches.push((from, batch));
            }
        }
        let region = &self.regions[id.index()];
        self.client.offer(&mut self.rng, world, (id, region), &mut self.entries);
        inputs.commands = self.client.send(&mut self.rng, (id, region), tick);
        inputs
    }

    /// H6, worked out from the region's own checkpoint and the batches on the wire.
    fn snapshot(&self, state: &Checkpoint) -> Entry {
        let tick = state.header.as_ref().unwrap().last_tick;
        let mut owned = state.residents.clone();
        for border in &state.borders {
            let verdicts = self.verdicts.get(&(state.region, border.neighbour));
            for (number, _, release) in border.open() {
                match verdicts.and_then(|verdicts| verdicts.get(number as usize)) {
                    Some((accepted, Verdict::Accept)) if *accepted <= tick => {}
                    _ => owned.extend(release.residents().cloned()),
                }
            }
        }
        let entities = owned.into_iter().map(|resident| resident.entity).collect();
        Entry::Snapshot { tick, regions: vec![(state.region, entities)] }
    }

    /// What one would have who began to watch each region at its first checkpoint after `tick`.
    pub fn passive(&self, tick: impl Fn(RegionId) -> Tick) -> Vec<Entry> {
        let mut starts = BTreeMap::new();
        let mut entries = Vec::new();
        for entry in &self.entries {
            if let Entry::Checkpoint { proof, .. } = entry
                && let Header { region, checkpoint, .. } = *proof.header
                && checkpoint.tick >= tick(region)
            {
                starts.entry(region).or_insert(checkpoint.tick);
                entries.push(entry.clone());
            }
        }
        let later = self.entries.iter().filter(|entry| match entry {
            Entry::Block(block) => block.header().first_tick > starts[&block.header().region],
            other => matches!(other, Entry::Snapshot { .. }),
        });
        entries.extend(later.cloned());
        entries
    }

    pub fn audit(&self, coverage: Coverage, entries: &[Entry]) -> Findings {
        let mut auditor = Auditor::with_coverage(self.fixture.world.clone(), coverage);
        entries.iter().for_each(|entry| auditor.feed(entry.clone()));
        auditor.finish()
    }
}

/// Every event, with its region and tick, in the order of the entries.
pub fn events(entries: &[Entry]) -> impl Iterator<Item = (RegionId, Tick, Event)> {
    let blocks = entries.iter().filter_map(|entry| match entry {
        Entry::Block(block) => Some(block),
        _ => None,
    });
    blocks.flat_map(|block| {
        let ticks = block.ticks().unwrap().into_iter();
        ticks.flat_map(move |(tick, list)| {
            list.into_iter().map(move |e| (block.header().region, tick, e))
        })
    })
}
