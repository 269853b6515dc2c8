//! What the log says, kept in memory. A start rebuilds it by reading every entry.

use std::collections::{BTreeMap, BTreeSet};

use baton_group::{Fence, LogRecord};
use baton_protocol::*;
use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    log::{Extent, Log, Place},
    stored_region::StoredRegion,
};
use crate::ServerError;

/// One entry of the log. `R` lets a record be written from a reference and read back as a value.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Entry<R = LogRecord> {
    Replica(RegionId, R),
    Evidence(Evidence, Vec<ServerId>),
    /// The damage before this place has been dealt with: every replica forgot its votes because of
    /// it.
    DamageSeen(Place),
    /// A block that this server never executed, kept only for clients.
    Past(CertifiedBlock),
}

/// The key of a stored proof. One is kept for each set of culprits and kind of offence, and for
/// each forked region.
type Offence = (Vec<ServerId>, &'static str, Option<RegionId>);

pub(super) fn offence(evidence: &Evidence, servers: Vec<ServerId>) -> Offence {
    (servers, evidence.name(), matches!(evidence, Evidence::Fork(_)).then(|| evidence.region()))
}

/// What keeps a segment from being trimmed.
#[derive(Default)]
pub(super) struct Segment {
    /// For each region, the highest height of its records in this segment. The segment is needed
    /// until the region's floor reaches that height.
    pub heights: BTreeMap<RegionId, Height>,
    /// The log's sequence number when compaction last copied something out of the segment.
    pub copied_at: Option<u64>,
}

pub(super) struct Index {
    pub regions: BTreeMap<RegionId, StoredRegion>,
    pub evidence: BTreeMap<Offence, Evidence>,
    pub segments: BTreeMap<u64, Segment>,
    damage_seen: BTreeSet<Place>,
}

impl Index {
    pub fn new(world: &World, me: ServerId) -> Self {
        let stored = |region| (region, StoredRegion::new(world.region(region).genesis));
        Self {
            regions: world.edition().hosted_by(me).map(stored).collect(),
            evidence: BTreeMap::new(),
            segments: BTreeMap::new(),
            damage_seen: BTreeSet::new(),
        }
    }

    /// Takes an entry that an earlier incarnation wrote.
    pub fn replay(&mut self, extent: Extent, bytes: &[u8]) -> Result<(), ServerError> {
        match decode(bytes).map_err(ServerError::AnotherVersion)? {
            Entry::Replica(region, record) => self.note_record(region, &record, extent),
            Entry::Evidence(evidence, servers) => {
                self.evidence.insert(offence(&evidence, servers), evidence);
            }
            Entry::DamageSeen(place) => {
                self.damage_seen.insert(place);
            }
            Entry::Past(block) => self.note_past(&block, extent),
        }
        Ok(())
    }

    pub fn note_record(&mut self, region: RegionId, record: &LogRecord, extent: Extent) {
        let stored = self.regions.get_mut(&region).expect("only hosted regions write to the log");
        let height = match record {
            LogRecord::Fence(fence) => return stored.fence = *fence,
            LogRecord::Commit { decided, .. } => {
                stored.add_block(&decided.commit, extent);
                Some(decided.commit.header.height)
            }
            vote_record => {
                if vote_record.logged_height() > Some(stored.logged_votes.height()) {
                    stored.votes_logged_since = extent.place.segment;
                }
                stored.logged_votes.note(vote_record);
                vote_record.logged_height()
            }
        };
        self.note_height(region, height.unwrap_or_default(), extent);
    }

    pub fn note_past(&mut self, block: &CertifiedBlock, extent: Extent) {
        let Header { region, height, .. } = **block.header();
        self.regions.entry(region).and_modify(|stored| stored.add_block(&block.commit, extent));
        self.note_height(region, height, extent);
    }

    pub fn note_height(&mut self, region: RegionId, height: Height, extent: Extent) {
        let segment = self.segments.entry(extent.place.segment).or_default();
        let highest = segment.heights.entry(region).or_default();
        *highest = height.max(*highest);
    }

    pub fn note_coming(&mut self, region: RegionId, height: Height) {
        self.regions.entry(region).and_modify(|stored| _ = stored.coming.insert(height));
    }

    pub fn note_written(&mut self, region: RegionId, height: Height) {
        if let Some(stored) = self.regions.get_mut(&region) {
            stored.coming.remove(&height);
            stored.written.insert(height);
        }
    }

    /// Makes every replica forget its votes if any of this damage is new, since the lost flushes
    /// may have held any replica's votes.
    pub fn note_damage(&mut self, damage: Vec<Place>, log: &mut Log) {
        if damage.iter().any(|place| !self.damage_seen.contains(place)) {
            tracing::warn!(
                "the log is damaged, so this server will not vote until its groups have let it rejoin"
            );
            self.regions.values_mut().for_each(|stored| stored.fence = Fence::Forgotten);
            self.damage_seen.extend(damage);
            self.restate(log);
        }
    }

    /// Appends the fences, the evidence and the notes of damage again. They belong to no height, so
    /// they must survive the trimming of any segment.
    pub fn restate(&mut self, log: &mut Log) {
        for (region, stored) in &self.regions {
            log.append(&Entry::Replica(*region, LogRecord::Fence(stored.fence)));
        }
        for ((servers, ..), evidence) in &self.evidence {
            log.append(&Entry::<LogRecord>::Evidence(evidence.clone(), servers.clone()));
        }
        self.damage_seen.retain(|place| self.segments.contains_key(&place.segment));
        for place in &self.damage_seen {
            log.append(&Entry::<LogRecord>::DamageSeen(*place));
        }
    }
}
