//! The store alone, fed with made-up records. It checks no certificates, so these have none.

mod backlog;
mod budget;
mod checkpoints;
mod claims;
mod damage;
mod disowning;
mod entries;
mod errors;
mod events;
mod halts;
mod identity;
mod job_order;
mod old_disks;
mod starts;
mod stops;
mod trimming;
mod upgrades;

use std::time::Duration;

use baton_group::{Decided, History, LogRecord};
use baton_protocol::testing::{Fixture, noise};

use super::{
    log::segment_files::{Place, segment_name},
    *,
};
use crate::{
    disk::PAGE,
    testing::{CachedDisk, init_disk},
};

const WEST: RegionId = RegionId(0);
const EAST: RegionId = RegionId(1);
const SEGMENT: u64 = 8 * PAGE as u64;
/// A step is ten seconds and one block. With the default limits, there is then a checkpoint every
/// 6 steps, clients are owed 12 steps, and a segment is overdue after 24.
const STEP: Duration = Duration::from_secs(10);
const STEP_TICKS: u32 = 200;
const CHECKPOINT_STEPS: u32 = 6;
const KEEP_STEPS: u32 = 12;
const OVERDUE_STEPS: u32 = 24;

fn checkpoint_bytes(height: u32) -> Vec<u8> {
    noise(100 + height as usize % 100)
}

fn vote(region: RegionId, height: u32, round: u32, kind: VoteKind) -> Vote {
    Vote {
        edition: EditionId::FIRST,
        region,
        height: Height(height),
        round: Round(round),
        kind,
        value: None,
    }
}

fn certificate(round: u32) -> Certificate {
    Certificate::new(Round(round), Vec::new())
}

/// Server 0 of a world of two regions.
struct Rig {
    fixture: Arc<Fixture>,
    disk: Arc<CachedDisk>,
    store: Store,
    /// As the last start found them.
    logged_votes: BTreeMap<RegionId, LoggedVotes>,
    now: Moment,
    heights: [u32; 2],
    /// The size of the changes in each new block.
    block_bytes: usize,
    /// Whether each step brings an entry. Format 8 had none.
    has_council: bool,
}

impl Rig {
    fn new() -> Self {
        let (fixture, disk) = (Arc::new(Fixture::grid(2, 1, 1)), Arc::new(CachedDisk::default()));
        init_disk(&fixture, ServerId(0), disk.clone());
        let (store, logged_votes) = open(&fixture, disk.clone()).unwrap();
        Self {
            fixture,
            disk,
            store,
            logged_votes,
            now: Moment(0),
            heights: [0; 2],
            block_bytes: 300,
            has_council: true,
        }
    }

    /// The same server, started again on this disk.
    fn on(&self, disk: Arc<CachedDisk>) -> Self {
        let (store, logged_votes) = open(&self.fixture, disk.clone()).unwrap();
        Self { fixture: self.fixture.clone(), disk, store, logged_votes, ..*self }
    }

    fn after_power_loss(&self) -> Self {
        self.on(self.disk.after_power_loss())
    }

    /// The same server, started on a copy of its disk in which one file has been changed.
    fn with_file(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) -> Self {
        let disk = self.disk.after_power_loss();
        change(disk.durable.files().entry(name.into()).or_default());
        self.on(disk.after_power_loss())
    }

    /// Flips a bit under the running server.
    fn rot(&self, name: &str, offset: usize) {
        for image in [&self.disk.cache, &self.disk.durable] {
            image.files().get_mut(name).unwrap()[offset] ^= 1;
        }
    }

    /// Each block vouches for the newest checkpoint below it.
    fn header(&self, region: RegionId, height: u32) -> Hashed<Header> {
        let checkpoint = match (height - 1) / CHECKPOINT_STEPS * CHECKPOINT_STEPS {
            0 => self.fixture.world.region(region).genesis,
            at => CheckpointId::of(Height(at), Tick(at * STEP_TICKS), &checkpoint_bytes(at)),
        };
        Hashed::new(Header {
            region,
            height: Height(height),
            parent: Hash([height as u8; 32]),
            first_tick: Tick((height - 1) * STEP_TICKS + 1),
            last_tick: Tick(height * STEP_TICKS),
            checkpoint,
            ..Header::default()
        })
    }

    fn commit_of(&self, region: RegionId, height: u32) -> Arc<Commit> {
        Arc::new(Commit { header: self.header(region, height), certificate: certificate(0) })
    }

    fn lock(&self, region: RegionId, height: u32, round: u32) -> LogRecord {
        let block = Block { header: self.header(region, height), inputs: Inputs::default() };
        LogRecord::Lock { block: Arc::new(block), polka: certificate(round).into() }
    }

    /// Votes for the region's next block and logs it, as a replica would.
    fn commit(&mut self, region: RegionId) {
        self.heights[region.index()] += 1;
        let height = self.heights[region.index()];
        self.store.append(region, &self.lock(region, height, 0));
        self.store.append(region, &LogRecord::Vote(vote(region, height, 0, VoteKind::Precommit)));
        let commit = self.commit_of(region, height);
        if height > 1 && height % CHECKPOINT_STEPS == 1 {
            self.store.install(region, Some(commit.clone()), checkpoint_bytes(height - 1));
        }
        let decided = Decided { commit, inputs: Inputs::default() };
        let changes = noise(self.block_bytes).into();
        self.store.append(region, &LogRecord::Commit { decided, changes });
    }

    /// Makes the region's newest checkpoint again, as a replay would.
    fn replay_checkpoint(&mut self, region: RegionId) {
        let proof = self.commit_of(region, self.heights[region.index()]);
        let height = proof.header.checkpoint.height.0;
        if height > 0 {
            self.store.install(region, Some(proof), checkpoint_bytes(height));
        }
    }

    fn run_jobs(&mut self) {
        while let Some(job) = self.store.log.take_job() {
            job.run(&mut || {});
        }
        self.store.collect_jobs().unwrap();
    }

    fn flush(&mut self) {
        self.store.flush(self.store.log.sequence() + 1).unwrap();
        self.run_jobs();
    }

    /// In each step these regions commit a block, and the log is flushed.
    fn run(&mut self, steps: u32, regions: &[RegionId]) {
        for _ in 0..steps {
            self.now = self.now + STEP;
            self.store.age(self.now);
            regions.iter().for_each(|region| self.commit(*region));
            if self.has_council {
                self.renew(self.heights[0].max(self.heights[1]));
            }
            self.flush();
        }
    }

    /// The council leases anew from this step. An entry that names recorders is left as it is.
    fn renew(&mut self, step: u32) {
        let (first, clock) = (self.fixture.world.first_entry(), &mut self.store.clock);
        if clock.newest().is_none_or(|it| it.entry.annex.recorders.listed().is_empty()) {
            let reached = Tick(step * STEP_TICKS);
            let leased = reached.plus(first.leased.0);
            let entry = ClockEntry { reached, leased, ..ClockEntry::clone(first) };
            clock.keep_entry(&mut self.store.log, self.fixture.certify_entry(entry));
        }
    }

    /// East commits a block, in a run that does none of its jobs. The next start has replayed it.
    fn after_short_run(mut self, length: Duration) -> Self {
        self.store.age(self.now);
        self.now = self.now + length;
        self.store.age(self.now);
        self.commit(EAST);
        self.store.flush(self.store.log.sequence() + 1).unwrap();
        let mut restarted = self.after_power_loss();
        restarted.replay_checkpoint(EAST);
        restarted
    }

    fn make_up_for_short_run(&mut self) {
        let mut sequences = self.store.log.sequence() + 1..;
        self.store.make_up_for_short_run(|| sequences.next().unwrap()).unwrap();
    }

    /// The heights of the blocks that can be read back.
    fn blocks(&self, region: RegionId) -> Vec<u32> {
        let is_here = |height: &u32| {
            let block = self.store.history().block(region, Height(*height));
            block.is_some_and(|block| block.commit == self.commit_of(region, *height))
        };
        let heights = self.store.blocks.chains()[&region].extents().keys();
        heights.map(|height| height.0).filter(is_here).collect()
    }

    fn files(&self, prefix: &str) -> Vec<String> {
        self.disk.list().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
    }
}

fn open(
    fixture: &Fixture,
    disk: Arc<dyn Disk>,
) -> Result<(Store, BTreeMap<RegionId, LoggedVotes>), ServerError> {
    let (mut store, votes) = start(fixture, disk)?;
    store.finish_backlog()?;
    Ok((store, votes))
}

/// The same, with its backlog unread.
fn start(
    fixture: &Fixture,
    disk: Arc<dyn Disk>,
) -> Result<(Store, BTreeMap<RegionId, LoggedVotes>), ServerError> {
    Store::start(fixture.world.clone(), &fixture.server_keys[0], (disk, &[]), SEGMENT)
}
