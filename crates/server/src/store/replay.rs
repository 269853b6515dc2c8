//! A start reads the log's entries, and hands each to the part of the store that it belongs to.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_group::LogRecord;
use baton_protocol::*;

use super::{
    backlog::Backlog,
    blocks::{Blocks, EventsBeside},
    checkpoints::Checkpoints,
    jobs::Jobs,
    log::{
        certificates::{Certificates, unpack_alone},
        entry::{Body, Entry, Events, Opening},
        segment_files::{Extent, Flush, Place},
        segments::Segments,
    },
    opening::needed_from,
    records::{clock::StoredClock, proofs::Proofs, stamps::Stamps},
    retention::Retention,
    survey::Link,
    votes::VoteLog,
};
use crate::{Disk, ServerError};

/// The parts of a store whose log is still being read.
pub(super) struct Replay {
    world: Arc<World>,
    pub votes: VoteLog,
    pub blocks: Blocks,
    pub checkpoints: Checkpoints,
    pub retention: Retention,
    pub clock: StoredClock,
    pub proofs: Proofs,
    pub stamps: Stamps,
    /// In the log's order. They have yet to be checked.
    pub beside: Vec<EventsBeside>,
    /// The segment at which it begins, if that is not the log's first.
    from: Option<u64>,
    /// That segment's first flush, if it is sound and has an opening.
    opened: Option<Link>,
    /// As the newest opening has it.
    untrimmed: u32,
    disowned: BTreeSet<RegionId>,
}

impl Replay {
    /// Begins with every region in which the server has ever had a seat.
    pub fn new(
        world: &Arc<World>,
        me: ServerId,
        disk: &Arc<dyn Disk>,
        jobs: &Jobs,
        from: Option<u64>,
    ) -> Self {
        let mut replay = Self {
            world: world.clone(),
            votes: VoteLog::new(world.clone()),
            blocks: Blocks::new(world.clone(), disk.clone(), jobs.clone()),
            checkpoints: Checkpoints::new(disk.clone(), jobs.clone()),
            retention: Retention::new(world.clone()),
            clock: StoredClock::default(),
            proofs: Proofs::default(),
            stamps: Stamps::default(),
            beside: Vec::new(),
            from,
            opened: None,
            untrimmed: 0,
            disowned: BTreeSet::new(),
        };
        let clauses =
            world.amendments_after(EditionId::FIRST).flat_map(|it| &it.bill.amendment.clauses);
        let given = clauses.filter_map(|clause| match clause {
            Clause::Reseat { region, server, .. } if *server == me => Some(*region),
            _ => None,
        });
        for region in world.first_edition().hosted_by(me).chain(given) {
            replay.votes.reset(region);
            replay.blocks.reset(region);
            replay.checkpoints.reset(region, world.region(region).genesis);
            replay.retention.reset(region);
        }
        replay
    }

    /// Takes a flush that an earlier incarnation wrote. Its checksum is good, so whatever cannot be
    /// read was written by another version.
    pub fn flush(&mut self, segments: &mut Segments, flush: Flush) -> Result<(), ServerError> {
        self.votes.recall_flush(flush);
        let replayed = Certificates::unpack(&self.world, flush.trailer).and_then(|certificates| {
            flush.entries().try_for_each(|(extent, bytes)| {
                self.entry(segments, (flush, &certificates), extent, decode(bytes).ok()?)
            })
        });
        replayed.ok_or(ServerError::AnotherVersion)
    }

    /// Whether the segments before the first that was read can wait. Note the checkpoints' files first.
    pub fn is_enough(&self) -> bool {
        let needed = needed_from(&self.votes, &self.blocks, &self.checkpoints);
        self.opened.is_some_and(|opened| opened.place.segment <= needed)
    }

    /// Those of these segments that were not read.
    pub fn backlog(&self, segments: &BTreeSet<u64>) -> Backlog {
        let Some(opened) = self.opened else { return Backlog::default() };
        let unread = segments.range(..opened.place.segment).copied().collect();
        // A region that has no block here was given up since its older ones were logged.
        let chains = self.blocks.chains().iter().filter(|(_, chain)| chain.last().is_some());
        let regions = chains.map(|(region, _)| *region).filter(|it| !self.disowned.contains(it));
        Backlog::new(unread, opened, regions.collect(), self.untrimmed)
    }

    fn entry(
        &mut self,
        segments: &mut Segments,
        (flush, certificates): (Flush, &Certificates),
        extent: Extent,
        entry: Entry,
    ) -> Option<()> {
        match entry {
            Entry::Replica(region, record) => self.votes.note(segments, region, &record, extent),
            Entry::Lock { header, inputs, polka } => {
                let inputs = unpack_inputs(&self.world, &header, &inputs)?;
                self.lock(segments, extent, Block { header, inputs }, certificates.get(polka)?);
            }
            Entry::PackedLock { block, polka } => {
                let block = unpack_alone(&self.world, &block)?;
                self.lock(segments, extent, block, certificates.get(polka)?);
            }
            Entry::CouncilVotes(votes) => self.votes.recall_council_votes(votes),
            Entry::Vouched => self.votes.recall_vouched(),
            Entry::DamageSeen(place) => self.votes.recall_damage(place),
            Entry::Commit { body, certificate, events } => {
                self.commit(segments, extent, (body, certificates.get(certificate), events))?;
            }
            Entry::Disowned(region, highest) => {
                self.disowned.insert(region);
                self.blocks.disown(region);
                self.checkpoints.disown(region, highest);
            }
            Entry::Uptime { run_began_us, now_us } => {
                let [run_began, uptime] = [run_began_us, now_us].map(Duration::from_micros);
                self.retention.horizons.recall(&self.world, run_began, uptime, extent.place);
            }
            Entry::Opening(opening) => self.opening(flush, opening),
            Entry::Recorders(..) => {}
            Entry::Evidence(evidence, servers) | Entry::DatedEvidence(evidence, servers, _) => {
                self.proofs.recall(evidence, servers)
            }
            Entry::Stamp(mate, stamp) => self.stamps.recall(mate, stamp),
            Entry::Clock(_) | Entry::Sightings(_) | Entry::Overrun(_) | Entry::Schedule(..) => {
                self.clock.note(entry)
            }
            Entry::Pledged(_) | Entry::Moved(_) => {}
        }
        Some(())
    }

    fn opening(&mut self, flush: Flush, Opening { untrimmed, skipped, ages, .. }: Opening) {
        self.untrimmed = untrimmed;
        self.votes.recall_skipped(skipped, flush);
        if self.from == Some(flush.place.segment) && flush.place.offset == 0 {
            self.opened = Some(Link { place: flush.place, previous: flush.previous });
            self.retention.horizons.recall_ages(ages);
        }
    }

    fn lock(&mut self, segments: &mut Segments, extent: Extent, block: Block, polka: Certificate) {
        let (region, block, polka) = (block.header.region, Arc::new(block), Arc::new(polka));
        self.votes.note(segments, region, &LogRecord::Lock { block, polka }, extent);
    }

    fn commit(
        &mut self,
        segments: &mut Segments,
        extent: Extent,
        (body, certificate, events): (Body, Option<Certificate>, Events),
    ) -> Option<()> {
        if let Events::Beside(span) = events {
            segments.note_events(extent.place.segment, span.end());
        }
        let header = match body {
            Body::Locked { region, offset, .. } => {
                let place = Place { offset: offset.into(), ..extent.place };
                match self.votes.last_lock(region) {
                    Some((header, lock)) if lock.place == place => header.clone(),
                    // The lock was in a damaged flush, and the block is lost with it.
                    _ => return Some(()),
                }
            }
            Body::Packed(block) => unpack_alone::<Block>(&self.world, &block)?.header,
            Body::Past(header) => header,
        };
        let (Header { region, height, .. }, hash) = (&*header, header.hash());
        if let Events::Beside(span) = events {
            let (region, height, commit_at) = (*region, *height, extent.place);
            self.beside.push(EventsBeside { region, height, hash, commit_at, span });
        }
        let commit = Arc::new(Commit { header, certificate: certificate? });
        let is_eventless = matches!(events, Events::Lost);
        self.blocks.note(segments, &mut self.checkpoints, &commit, extent, is_eventless);
        Some(())
    }
}
