//! All that a server keeps on disk: one log for every replica, and each region's checkpoints.

mod identity;
mod jobs;
mod log;
mod shelf;

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    sync::Arc,
    time::Duration,
};

use baton_group::{Decided, Fence, History, Pledges, Record};
use baton_protocol::*;
use baton_region::Capture;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
pub(crate) use identity::server_with;
pub use identity::{init, trust_disk};
pub use jobs::Job;
use jobs::{Done, Results, Task};
use log::{Extent, Log, Place, segment_name, segment_number};
use shelf::{Shelf, Vouched, checkpoint_name, checkpoint_named};

use crate::{Disk, ServerError};

/// The usual size of a log segment: some ten seconds of a busy server.
pub const SEGMENT_BYTES: u64 = 16 << 20;
/// A read from the log takes about as long to begin as to go through this much.
const READ_OVERHEAD_BYTES: usize = 4 << 10;

/// What the log holds. It is written with borrowed parts, and read back with owned ones.
#[derive(BorshSerialize, BorshDeserialize)]
enum Entry<R = Record> {
    Replica(RegionId, R),
    Evidence(Evidence, Vec<ServerId>),
    /// The damage before this place was seen, and every replica forgot its votes because of it.
    DamageSeen(Place),
}

/// One proof is kept for each set of culprits and kind of offence, and for each forked region.
type Offence = (Vec<ServerId>, &'static str, Option<RegionId>);

pub(crate) struct Store {
    world: Arc<World>,
    disk: Arc<dyn Disk>,
    log: Log,
    shelves: BTreeMap<RegionId, Shelf>,
    evidence: BTreeMap<Offence, Evidence>,
    damage_seen: BTreeSet<Place>,
    /// For each segment in use, the highest height that it holds anything about, by region.
    segments: BTreeMap<u64, BTreeMap<RegionId, Height>>,
    segment_bytes: u64,
    next_segment: NextSegment,
    /// A trimmed segment, kept to become the next.
    recyclable: Option<u64>,
    /// Where the log ended at times in the last `keep_ticks`, and just before them.
    ages: VecDeque<(Moment, Place)>,
    old_before: Place,
    tasks: VecDeque<Task>,
    results: Results,
    reads: Cell<usize>,
}

#[derive(PartialEq)]
enum NextSegment {
    Unprepared,
    Preparing,
    Ready(u64),
}

impl Store {
    /// Reads the whole log, and returns with the store what each replica has pledged.
    pub fn open(
        world: Arc<World>,
        key: &SecretKey,
        disk: Arc<dyn Disk>,
        segment_bytes: u64,
    ) -> Result<(Self, BTreeMap<RegionId, Pledges>), ServerError> {
        let me = server_with(&world, key)?;
        identity::claim(&*disk, &world, me)?;
        let secret =
            blake3::derive_key("baton log checks, version 1", &encode(&(key.seed(), world.id())));
        let names = disk.list()?;
        let numbers: BTreeSet<u64> = names.iter().filter_map(|name| segment_number(name)).collect();
        let mut store = Self {
            log: Log::open(disk.clone(), secret, &[], |_, _| {})?.0,
            shelves: world
                .hosted_by(me)
                .map(|region| (region, Shelf::new(world.region(region).genesis)))
                .collect(),
            evidence: BTreeMap::new(),
            damage_seen: BTreeSet::new(),
            segments: BTreeMap::new(),
            segment_bytes,
            next_segment: NextSegment::Unprepared,
            recyclable: None,
            ages: VecDeque::new(),
            old_before: Place { segment: 0, offset: 0 },
            tasks: VecDeque::new(),
            results: Results::default(),
            reads: Cell::new(0),
            disk: disk.clone(),
            world,
        };
        let mut pledges = BTreeMap::<RegionId, Pledges>::new();
        let (log, damage) = Log::open(
            disk,
            secret,
            &Vec::from_iter(numbers.clone()),
            |extent, bytes| match decode(bytes) {
                Ok(Entry::Replica(region, record)) => {
                    pledges.entry(region).or_default().note(&record);
                    store.index(region, &record, extent);
                }
                Ok(Entry::Evidence(evidence, servers)) => {
                    drop(store.evidence.insert(offence(&evidence, servers), evidence))
                }
                Ok(Entry::DamageSeen(place)) => drop(store.damage_seen.insert(place)),
                Err(error) => panic!(
                    "the log was written by a version of Baton that this one cannot read: {error}"
                ),
            },
        )?;
        store.log = log;
        for &segment in numbers.range(..=store.log.end.segment) {
            store.segments.entry(segment).or_default();
        }
        // Prepared and never used, or damaged from end to end.
        store.tasks.extend(
            numbers
                .range(store.log.end.segment + 1..)
                .map(|segment| Task::Remove(segment_name(*segment))),
        );
        for (region, height) in names.iter().filter_map(|name| checkpoint_named(name)) {
            store.note_written(region, height);
        }
        if damage.iter().any(|place| !store.damage_seen.contains(place)) {
            tracing::warn!(
                "the log is damaged, so this server will not vote until its groups have let it rejoin"
            );
            store.shelves.values_mut().for_each(|shelf| shelf.fence = Fence::Forgotten);
            store.damage_seen.extend(damage);
            store.restate();
        }
        Ok((store, pledges))
    }

    fn index(&mut self, region: RegionId, record: &Record, extent: Extent) {
        let shelf = self.shelves.get_mut(&region).expect("only hosted regions write to the log");
        let height = match record {
            Record::Fence(fence) => return shelf.fence = *fence,
            Record::Commit { decided, .. } => {
                shelf.add_block(&decided.commit, extent);
                Some(decided.commit.header.height)
            }
            pledge => pledge.pledged_height(),
        };
        let highest =
            self.segments.entry(extent.place.segment).or_default().entry(region).or_default();
        *highest = height.unwrap_or_default().max(*highest);
    }

    pub fn append(&mut self, region: RegionId, record: &Record) {
        let extent = self.log.append(&Entry::Replica(region, record));
        self.index(region, record, extent);
    }

    /// Returns whether it is the first proof of this offence.
    pub fn add_evidence(&mut self, evidence: Evidence, servers: Vec<ServerId>) -> bool {
        let offence = offence(&evidence, servers.clone());
        let new = !self.evidence.contains_key(&offence);
        if new {
            self.log.append(&Entry::<&Record>::Evidence(evidence.clone(), servers));
            self.evidence.insert(offence, evidence);
        }
        new
    }

    pub fn evidence(&self) -> impl Iterator<Item = &Evidence> {
        self.evidence.values()
    }

    /// Appends again what has no height, and so must outlive every segment.
    fn restate(&mut self) {
        for (region, shelf) in &self.shelves {
            self.log.append(&Entry::Replica(*region, Record::Fence(shelf.fence)));
        }
        for ((servers, ..), evidence) in &self.evidence {
            self.log.append(&Entry::<Record>::Evidence(evidence.clone(), servers.clone()));
        }
        self.damage_seen.retain(|place| self.segments.contains_key(&place.segment));
        for place in &self.damage_seen {
            self.log.append(&Entry::<Record>::DamageSeen(*place));
        }
    }

    pub fn serial(&self) -> u64 {
        self.log.serial
    }

    pub fn unflushed_bytes(&self) -> usize {
        self.log.pending_bytes()
    }

    /// Makes all that was appended durable.
    pub fn flush(&mut self, serial: u64) -> io::Result<()> {
        self.log.flush(serial)?;
        self.segments.entry(self.log.end.segment).or_default();
        match self.next_segment {
            // A server's first segment grows as it is written, so it is left as soon as possible.
            NextSegment::Ready(next)
                if self.log.end.offset >= self.segment_bytes * 15 / 16 || next == 1 =>
            {
                self.trim();
                self.log.start_segment(next);
                self.restate();
                self.next_segment = NextSegment::Unprepared;
            }
            NextSegment::Unprepared => {
                let (segment, recycle) = (self.log.end.segment + 1, self.recyclable.take());
                self.tasks.push_back(Task::Prepare { segment, bytes: self.segment_bytes, recycle });
                self.next_segment = NextSegment::Preparing;
            }
            _ => {}
        }
        Ok(())
    }

    /// Blocks are kept for `keep_ticks` by the clock too: after an outage a region commits that
    /// many in a moment, and its clients must have time to read them.
    pub fn age(&mut self, now: Moment) {
        let keep = Duration::from_secs(self.world.limits.keep_ticks.into()) / self.world.tick_hz;
        self.ages.push_back((now, self.log.end));
        while let Some((_, place)) = self.ages.pop_front_if(|(at, _)| now - *at >= keep) {
            self.old_before = place;
        }
    }

    /// Only straight after a flush, so that nothing is let go on the strength of what is not durable.
    fn trim(&mut self) {
        for (region, shelf) in &mut self.shelves {
            let gone = shelf.trim(self.world.limits.keep_ticks, self.old_before);
            self.tasks.extend(
                gone.into_iter().map(|height| Task::Remove(checkpoint_name(*region, height))),
            );
        }
        while let Some(oldest) =
            self.segments.first_entry().filter(|oldest| *oldest.key() < self.log.end.segment)
        {
            if oldest.get().iter().any(|(region, height)| *height > self.shelves[region].floor) {
                break;
            }
            // The older one goes first: a hole in the middle of the log would look like damage.
            let older = self.recyclable.replace(oldest.remove_entry().0);
            self.tasks.extend(older.map(|segment| Task::Remove(segment_name(segment))));
        }
    }

    pub fn capture(&mut self, capture: Arc<Capture>) {
        self.tasks.push_back(Task::Capture(capture));
    }

    pub fn install(&mut self, region: RegionId, proof: Option<Arc<Commit>>, bytes: Vec<u8>) {
        let height = proof.as_ref().map_or(Height(0), |proof| proof.header.checkpoint.height);
        self.shelves
            .entry(region)
            .and_modify(|shelf| proof.iter().for_each(|proof| shelf.vouch(proof)));
        self.tasks.push_back(Task::Keep { region, height, bytes });
    }

    pub fn take_job(&mut self) -> Option<Job> {
        Some(Job {
            task: self.tasks.pop_front()?,
            disk: self.disk.clone(),
            results: self.results.clone(),
        })
    }

    /// Takes note of the jobs that have finished.
    pub fn collect_jobs(&mut self) -> io::Result<()> {
        let results = self.results.clone();
        let mut results = results.lock().expect("nothing panics while holding the lock");
        // A failure stays where it is, and so stops every later job.
        if let Some(Err(error)) = results.last() {
            return Err(io::Error::new(error.kind(), error.to_string()));
        }
        for result in results.drain(..) {
            match result? {
                Done::Checkpoint(region, height) => self.note_written(region, height),
                Done::Segment(segment) => self.next_segment = NextSegment::Ready(segment),
                Done::Removal => {}
            }
        }
        Ok(())
    }

    fn note_written(&mut self, region: RegionId, height: Height) {
        if let Some(shelf) = self.shelves.get_mut(&region) {
            shelf.written.insert(height);
        }
    }

    pub fn fence(&self, region: RegionId) -> Fence {
        self.shelves[&region].fence
    }

    /// The newest checkpoint on disk that is what its header says.
    pub fn load_checkpoint(&mut self, region: RegionId) -> Option<Vec<u8>> {
        let shelf = self.shelves.get_mut(&region)?;
        loop {
            let id = shelf.checkpoints().next()?.id;
            match self.disk.read_at(&checkpoint_name(region, id.height), 0, usize::MAX) {
                Ok(bytes) if id.names(&bytes) => return Some(bytes),
                _ => tracing::warn!(%region, height = %id.height, "a checkpoint is damaged"),
            }
            shelf.written.remove(&id.height);
            self.tasks.push_back(Task::Remove(checkpoint_name(region, id.height)));
        }
    }

    /// The newest checkpoint at or before a tick.
    pub fn find_checkpoint(
        &self,
        region: RegionId,
        at_most: Tick,
    ) -> Result<&Vouched, Unavailable> {
        let shelf = self.shelves.get(&region).ok_or(Unavailable::NotHosted)?;
        let oldest = shelf.checkpoints().last().ok_or(Unavailable::CatchingUp)?.id.tick;
        shelf
            .checkpoints()
            .find(|vouched| vouched.id.tick <= at_most)
            .ok_or(Unavailable::Trimmed { oldest })
    }

    /// The block that holds a tick which the replica has passed.
    pub fn block_at(&self, region: RegionId, tick: Tick) -> Result<CertifiedBlock, Unavailable> {
        let trimmed = |oldest: Option<Tick>| {
            oldest.map_or(Unavailable::CatchingUp, |oldest| Unavailable::Trimmed { oldest })
        };
        let height = self
            .shelves
            .get(&region)
            .ok_or(Unavailable::NotHosted)?
            .height_at(tick)
            .map_err(trimmed)?;
        let (decided, changes) = self.read_block(region, height).ok_or(Unavailable::CatchingUp)?;
        Ok(CertifiedBlock { commit: decided.commit, changes })
    }

    /// The bytes of blocks read back so far, and some more for each read, to charge whoever asked.
    pub fn reads(&self) -> usize {
        self.reads.get()
    }

    fn read_block(&self, region: RegionId, height: Height) -> Option<(Decided, Bytes)> {
        let extent = *self.shelves.get(&region)?.blocks.get(&height)?;
        self.reads.update(|reads| reads + extent.len + READ_OVERHEAD_BYTES);
        match self.log.read(extent)? {
            Entry::Replica(_, Record::Commit { decided, changes }) => Some((decided, changes)),
            _ => None,
        }
    }
}

impl History for Store {
    fn decided(&self, region: RegionId, height: Height) -> Option<Decided> {
        self.read_block(region, height).map(|(decided, _)| decided)
    }

    fn height_at(&self, region: RegionId, tick: Tick) -> Option<Height> {
        self.shelves.get(&region)?.height_at(tick).ok()
    }

    fn chunk(&self, request: ChunkRequest) -> Option<Chunk> {
        self.shelves
            .get(&request.region)
            .filter(|shelf| shelf.written.contains(&request.height))?;
        let bytes = self.disk.read_at(
            &checkpoint_name(request.region, request.height),
            request.offset,
            CHUNK_BYTES_MAX,
        );
        Some(Chunk { request, bytes: bytes.ok()?.into() })
    }
}

fn offence(evidence: &Evidence, servers: Vec<ServerId>) -> Offence {
    (servers, evidence.name(), matches!(evidence, Evidence::Fork(_)).then(|| evidence.region()))
}
