//! The committed blocks: in the log, with their events in files beside it.
//!
//! A start finds the blocks whose events are not on the disk, and its replay makes again what a crash
//! has lost. The others have rotted, or lie where the replay does not reach. The backfill fetches those,
//! and any that a later read finds. Meanwhile the block is kept, since a start or a mate may need its
//! inputs.

pub(super) mod chain;
pub(super) mod events;
mod series;

use std::{cell::RefCell, collections::BTreeMap, io, sync::Arc};

use baton_group::Decided;
use baton_protocol::*;
use bytes::Bytes;
use chain::Chain;
use events::EventFiles;

use super::{
    checkpoints::Checkpoints,
    jobs::Jobs,
    log::{
        Log,
        certificates::unpack_alone,
        entry::{Body, Entry, Events, Span, pack_events, unpack_events},
        segment_files::{Extent, Place},
        segments::Segments,
    },
    read_meter::ReadMeter,
};
use crate::{Disk, disk::PAGE, tuning::READ_OVERHEAD_BYTES};

/// Reads are charged in bytes, at about a nanosecond each. Unpacking takes this many times as long
/// for each byte that comes out.
const UNPACKING_FACTOR: usize = 2;

/// A committed block as it comes back from the log.
pub(crate) struct Logged {
    pub commit: Arc<Commit>,
    inputs: LoggedInputs,
}

/// Only replicas need them, so they are not unpacked for a client.
enum LoggedInputs {
    /// This server never executed the block.
    Unknown,
    Packed(Bytes),
    Whole(Inputs),
}

/// Events that a commit in the log says are beside it.
pub(crate) struct EventsBeside {
    pub region: RegionId,
    pub height: Height,
    pub hash: Hash,
    pub commit_at: Place,
    pub span: Span,
}

pub(crate) struct Blocks {
    world: Arc<World>,
    jobs: Jobs,
    chains: BTreeMap<RegionId, Chain>,
    pub events: EventFiles,
    /// Lost events that a replay has made again, and that have yet to be logged.
    remade: RefCell<Vec<(RegionId, Height, Bytes)>>,
    meter: ReadMeter,
}

impl Blocks {
    pub fn new(world: Arc<World>, disk: Arc<dyn Disk>, jobs: Jobs) -> Self {
        let (events, (chains, remade, meter)) =
            (EventFiles::new(disk, jobs.clone()), Default::default());
        Self { world, jobs, chains, events, remade, meter }
    }

    /// Begins a region afresh.
    pub fn reset(&mut self, region: RegionId) {
        self.chains.insert(region, Chain::new());
    }

    pub fn chains(&self) -> &BTreeMap<RegionId, Chain> {
        &self.chains
    }

    pub fn reads(&self) -> usize {
        self.meter.total()
    }

    pub fn extent_of(&self, region: RegionId, height: Height) -> Option<Extent> {
        self.chains.get(&region)?.extents().get(&height).copied()
    }

    /// Forgets every block of a region, since they may be forged.
    pub fn disown(&mut self, region: RegionId) {
        self.chains.entry(region).and_modify(Chain::clear);
    }

    pub fn raise_floor(&mut self, region: RegionId, floor: CheckpointId) {
        self.chains.entry(region).and_modify(|chain| chain.raise_floor(floor));
    }

    /// Logs a block that we have executed, with its packed events. `lock` is where it is logged already.
    pub fn append(
        &mut self,
        log: &mut Log,
        checkpoints: &mut Checkpoints,
        (decided, events): (&Decided, &Bytes),
        lock: Option<Extent>,
    ) {
        let header = &decided.commit.header;
        let body = lock
            .and_then(|lock| Body::locked(header.region, lock, log.end().segment))
            .unwrap_or_else(|| Body::packed(&self.world, header, &decided.inputs));
        // Events that are lost beside the log are fetched again, and only a block with ticks can be.
        let is_replayed = header.has_ticks()
            && checkpoints.of(header.region).is_some_and(|it| it.would_replay(header.height));
        let held = self.events.hold(log, events, is_replayed);
        self.append_commit(log, checkpoints, &decided.commit, body, held);
    }

    /// Takes a block from a mate. If we lacked only its events, it keeps the inputs that we have.
    pub fn append_past(
        &mut self,
        log: &mut Log,
        checkpoints: &mut Checkpoints,
        CertifiedBlock { commit, changes }: CertifiedBlock,
    ) {
        let Header { region, height, .. } = *commit.header;
        let events = pack_events(&self.world, &commit.header, &changes);
        let is_logged = self.log_again(log, checkpoints, region, height, events.clone());
        if self.jobs.or_stop(is_logged) == Some(false) {
            self.append_commit(
                log,
                checkpoints,
                &commit,
                Body::Past(commit.header.clone()),
                Events::Whole(events),
            );
            // If ours had rotted, its parent may have too. Reading that finds out.
            let parent = self.chains.get(&region).and_then(|it| it.played_below(height));
            parent.and_then(|parent| self.logged(log, region, parent));
        }
    }

    fn append_commit(
        &mut self,
        log: &mut Log,
        checkpoints: &mut Checkpoints,
        commit: &Arc<Commit>,
        body: Body,
        events: Events,
    ) {
        let precommit = commit.header.vote(commit.certificate.round, VoteKind::Precommit);
        let certificate = log.hold(precommit, &commit.certificate);
        let is_eventless = matches!(events, Events::Lost);
        let extent = log.append(&Entry::Commit { body, certificate, events });
        self.note(&mut log.segments, checkpoints, commit, extent, is_eventless);
    }

    /// Takes a commit that is in the log at `extent`.
    pub fn note(
        &mut self,
        segments: &mut Segments,
        checkpoints: &mut Checkpoints,
        commit: &Arc<Commit>,
        extent: Extent,
        is_eventless: bool,
    ) {
        let Header { region, height, .. } = *commit.header;
        let Some(chain) = self.chains.get_mut(&region) else { return };
        chain.add_block(&commit.header, extent);
        checkpoints.vouch(commit);
        if is_eventless && commit.header.has_ticks() {
            chain.note_eventless(height, commit.header.hash());
        }
        segments.note_height(extent.place.segment, region, height);
    }

    /// Logs a block again with these events, and returns whether it was there to be read.
    fn log_again(
        &mut self,
        log: &mut Log,
        checkpoints: &mut Checkpoints,
        region: RegionId,
        height: Height,
        events: Bytes,
    ) -> io::Result<bool> {
        let Some(extent) = self.extent_of(region, height) else { return Ok(false) };
        let Some((logged, _)) = self.read_logged(log, extent)? else { return Ok(false) };
        self.copy_block(log, checkpoints, extent.place.segment, logged, Events::Whole(events));
        Ok(true)
    }

    /// Copies a region's blocks out of segment `from`. Returns whether it finished with bytes to
    /// spare.
    pub fn copy_out_of(
        &mut self,
        log: &mut Log,
        checkpoints: &mut Checkpoints,
        from: u64,
        region: RegionId,
        bytes_left: &mut usize,
    ) -> io::Result<bool> {
        let blocks = self.chains[&region].extents().iter();
        let here = blocks.filter(|(_, extent)| extent.place.segment == from);
        for height in Vec::from_iter(here.map(|(height, _)| *height)) {
            if *bytes_left == 0 {
                break;
            }
            let Some(extent) = self.extent_of(region, height) else { continue };
            let Some((logged, events)) = self.read_logged(log, extent)? else {
                self.drop_rotted(log, region, height)?;
                continue;
            };
            let events = self.events.read(from, events, &self.meter)?;
            if events.is_none() {
                self.warn_of_lost_events(&logged.commit.header);
            }
            let before = log.unflushed_bytes();
            self.copy_block(
                log,
                checkpoints,
                from,
                logged,
                events.map_or(Events::Lost, Events::Whole),
            );
            let copied = log.unflushed_bytes() - before;
            *bytes_left = bytes_left.saturating_sub(copied + READ_OVERHEAD_BYTES);
        }
        Ok(*bytes_left > 0)
    }

    /// Drops a rotted block together with the rotted ones that follow it, in whatever segment. So the row
    /// is read once, and if it ends in the newest block, the next commit finds its parent missing.
    fn drop_rotted(&mut self, log: &Log, region: RegionId, height: Height) -> io::Result<()> {
        let last = self.warn_of_lost_block(log, region, height)?;
        tracing::warn!(%region, %height, %last, "a block in the log has rotted, and is dropped");
        self.chains.entry(region).and_modify(|chain| chain.drop_blocks(height..=last));
        Ok(())
    }

    fn copy_block(
        &mut self,
        log: &mut Log,
        checkpoints: &mut Checkpoints,
        from: u64,
        logged: Logged,
        events: Events,
    ) {
        let commit = logged.commit.clone();
        let body = match self.inputs_of(logged) {
            Some(inputs) => Body::packed(&self.world, &commit.header, &inputs),
            None => Body::Past(commit.header.clone()),
        };
        self.append_commit(log, checkpoints, &commit, body, events);
        log.note_copy(from);
    }

    pub fn inputs_of(&self, Logged { commit, inputs }: Logged) -> Option<Inputs> {
        match inputs {
            LoggedInputs::Unknown => None,
            LoggedInputs::Whole(inputs) => Some(inputs),
            LoggedInputs::Packed(packed) => unpack_inputs(&self.world, &commit.header, &packed)
                .inspect(|inputs| self.meter.count_more(UNPACKING_FACTOR * encoded_len(inputs))),
        }
    }

    /// A block, with its events as they are packed for subscribers.
    pub fn block(
        &self,
        log: &Log,
        region: RegionId,
        height: Height,
    ) -> Option<(CertifiedBlock, Bytes)> {
        let (Logged { commit, .. }, events) = self.logged(log, region, height)?;
        let segment = self.extent_of(region, height)?.place.segment;
        let events = self.jobs.or_stop(self.events.read(segment, events, &self.meter))?;
        let changes = events.as_ref().and_then(|it| unpack_events(&self.world, &commit.header, it));
        let Some((changes, events)) = changes.zip(events) else {
            self.warn_of_lost_events(&commit.header);
            return None;
        };
        self.meter.count(UNPACKING_FACTOR * changes.len());
        Some((CertifiedBlock { commit, changes }, events))
    }

    /// A block's header and its packed events, as they are stored. `None` if either has rotted.
    pub fn stored(
        &self,
        log: &Log,
        region: RegionId,
        height: Height,
    ) -> Option<(Hashed<Header>, Bytes)> {
        let Extent { place, len, .. } = self.extent_of(region, height)?;
        self.meter.count(len as usize);
        let Entry::Commit { body, events, .. } = self.jobs.or_stop(log.read(place, len))?? else {
            return None;
        };
        let (header, _) = self.jobs.or_stop(self.read_body(log, body, place.segment))??;
        Some((header, self.jobs.or_stop(self.events.read(place.segment, events, &self.meter))??))
    }

    /// Reads a block, and has the backfill fetch it again if it has rotted.
    pub fn logged(&self, log: &Log, region: RegionId, height: Height) -> Option<(Logged, Events)> {
        let logged = self.jobs.or_stop(self.read_logged(log, self.extent_of(region, height)?))?;
        if logged.is_none() {
            self.jobs.or_stop(self.warn_of_lost_block(log, region, height));
        }
        logged
    }

    /// Returns `None` if any part of the block that is in the log has rotted.
    fn read_logged(&self, log: &Log, extent: Extent) -> io::Result<Option<(Logged, Events)>> {
        self.meter.count(extent.len as usize);
        let Some(Entry::Commit { body, certificate, events }) =
            log.read(extent.place, extent.len)?
        else {
            return Ok(None);
        };
        let certificate = log.read_certificate(extent, certificate, &self.meter)?;
        let parts = self.read_body(log, body, extent.place.segment)?.zip(certificate);
        Ok(parts.map(|((header, inputs), certificate)| {
            (Logged { commit: Arc::new(Commit { header, certificate }), inputs }, events)
        }))
    }

    fn read_body(
        &self,
        log: &Log,
        body: Body,
        segment: u64,
    ) -> io::Result<Option<(Hashed<Header>, LoggedInputs)>> {
        let packed = match body {
            Body::Past(header) => return Ok(Some((header, LoggedInputs::Unknown))),
            Body::Packed(block) => block,
            Body::Locked { offset, len, .. } => {
                match log.read(Place { segment, offset: offset.into() }, len)? {
                    Some(Entry::Lock { header, inputs, .. }) => {
                        self.meter.count(inputs.len());
                        return Ok(Some((header, LoggedInputs::Packed(inputs))));
                    }
                    Some(Entry::PackedLock { block, .. }) => block,
                    _ => return Ok(None),
                }
            }
        };
        let block = unpack_alone::<Block>(&self.world, &packed);
        self.meter.count(UNPACKING_FACTOR * block.as_ref().map_or(packed.len(), encoded_len));
        Ok(block.map(|Block { header, inputs }| (header, LoggedInputs::Whole(inputs))))
    }

    /// Has the backfill fetch events that a read has found to be lost.
    fn warn_of_lost_events(&self, header: &Hashed<Header>) {
        let Header { region, height, .. } = **header;
        if header.has_ticks() && self.chains[&region].note_eventless(height, header.hash()) {
            tracing::warn!(%region, %height, "a block's events have rotted, so peers will be asked");
        }
    }

    /// Has the backfill fetch a block that has rotted in the log. Only a sound child can tell a block's
    /// hash, so if its children have rotted too, the backfill begins with the last of them.
    /// Returns the height of that one.
    fn warn_of_lost_block(&self, log: &Log, region: RegionId, first: Height) -> io::Result<Height> {
        let (chain, mut last) = (&self.chains[&region], first);
        while let Some(&(next, extent)) = chain.extents().first_from(last.next()) {
            if let Some((child, _)) = self.read_logged(log, extent)? {
                let Header { first_tick, parent, .. } = *child.commit.header;
                if let Ok(height) = chain.height_at(first_tick.minus(1))
                    && (first..=last).contains(&height)
                    && chain.note_eventless(height, parent)
                {
                    tracing::warn!(%region, %height, "a block has rotted, so peers will be asked");
                }
                break;
            }
            last = next;
        }
        Ok(last)
    }

    /// Takes up the files of events that an earlier incarnation left, and checks all that the log says is
    /// in them. `beside` is in the log's order.
    pub fn open_events(
        &mut self,
        log: &Log,
        checkpoints: &Checkpoints,
        files: impl Iterator<Item = u64>,
        beside: &[EventsBeside],
    ) -> io::Result<()> {
        let newest = |region| checkpoints.of(region)?.written().keys().next_back();
        let covered = beside.iter().rfind(|it| Some(&it.height) <= newest(it.region));
        let page_end = |it: &EventsBeside| Place {
            offset: it.span.end().next_multiple_of(PAGE as u64),
            ..it.commit_at
        };
        self.events.open(log, files, covered.map(page_end).unwrap_or_default());
        for beside in beside.chunk_by(|a, b| a.commit_at.segment == b.commit_at.segment) {
            let file = self.events.read_beside(beside[0].commit_at.segment, 0, usize::MAX)?;
            for lost in beside.iter().filter(|it| !it.span.is_in(&file)) {
                // The block may have been logged again since, or disowned.
                if self
                    .extent_of(lost.region, lost.height)
                    .is_some_and(|it| it.place == lost.commit_at)
                {
                    self.chains[&lost.region].note_eventless(lost.height, lost.hash);
                }
            }
        }
        Ok(())
    }

    /// Writes the events of a block that a start has executed again. Unless they are settled, it does
    /// so even if they seem to be there: after a sync that failed, they are in the system's cache and
    /// never reach the disk.
    pub fn on_replayed(&self, log: &Log, header: &Header, changes: &[u8]) {
        self.jobs.or_stop(self.mend_events(log, header, changes));
    }

    fn mend_events(&self, log: &Log, header: &Header, changes: &[u8]) -> io::Result<()> {
        let chain = &self.chains[&header.region];
        let extent = chain.extents()[&header.height];
        let events = pack_events(&self.world, header, changes);
        if let Some(Entry::Commit { events: Events::Beside(span), .. }) =
            log.read(extent.place, extent.len)?
            && self.events.write_again(extent.place.segment, span, &events)?
        {
            chain.note_mended(header.height);
        } else if chain.is_eventless(header.height) {
            self.remade.borrow_mut().push((header.region, header.height, events));
        }
        Ok(())
    }

    /// Logs the events that were made again and have no place beside the log.
    pub fn log_remade(&mut self, log: &mut Log, checkpoints: &mut Checkpoints) -> io::Result<()> {
        for (region, height, events) in self.remade.take() {
            self.log_again(log, checkpoints, region, height, events)?;
        }
        Ok(())
    }
}
