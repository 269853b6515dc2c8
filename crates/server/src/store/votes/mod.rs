//! The vote log: what this server has voted and locked on in each group, and whether that is all.

pub(super) mod anchor;
pub(super) mod doubt;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use baton_group::{CouncilVotes, Fence, LogRecord, LoggedVotes};
use baton_protocol::*;

use super::log::{
    Log,
    entry::Entry,
    segment_files::{Extent, Flush, Place},
    segments::Segments,
};
use crate::counter::LogEnd;

struct RegionVotes {
    fence: Fence,
    logged: LoggedVotes,
    /// The log from this segment on holds all of the logged votes.
    logged_since: u64,
    /// Where the votes of the last three heights begin, the oldest first.
    heights_begun: [Place; 3],
    /// The newest lock in the log, and the header of its block.
    last_lock: Option<(Hashed<Header>, Extent)>,
}

impl Default for RegionVotes {
    fn default() -> Self {
        let (logged, logged_since, heights_begun, last_lock) = Default::default();
        Self { fence: Fence::Forgotten, logged, logged_since, heights_begun, last_lock }
    }
}

pub(crate) struct VoteLog {
    world: Arc<World>,
    regions: BTreeMap<RegionId, RegionVotes>,
    /// Every server has one, since any may be given a seat.
    council_fence: Fence,
    council: CouncilVotes,
    /// The sequence numbers that earlier starts left out, since the disk was last blank. If it had
    /// been rolled back before such a start, it has lost whatever was signed with them. Each has the
    /// segment whose flush shows it, and is kept for as long as that.
    skipped: Vec<(u64, Range<u64>)>,
    /// Whether the disk has been blank at any time since the last flush was begun.
    was_blank: bool,
    /// Of the last flush that the start found: the number of the one before, and whether it has an
    /// [`Entry::Vouched`].
    previous_flush: u64,
    is_vouched_for: bool,
    damage_seen: BTreeSet<Place>,
}

impl VoteLog {
    pub fn new(world: Arc<World>) -> Self {
        let (regions, council, skipped, previous_flush, is_vouched_for, damage_seen) =
            Default::default();
        let council_fence = Fence::Forgotten;
        Self {
            world,
            regions,
            council_fence,
            council,
            skipped,
            was_blank: true,
            previous_flush,
            is_vouched_for,
            damage_seen,
        }
    }

    /// Begins a region afresh, with its votes forgotten.
    pub fn reset(&mut self, region: RegionId) {
        self.regions.insert(region, RegionVotes::default());
    }

    /// Every region in which the server has had a seat.
    pub fn regions(&self) -> impl Iterator<Item = RegionId> {
        self.regions.keys().copied()
    }

    /// That of a hosted region's group, or of the [`COUNCIL`].
    pub fn fence(&self, group: RegionId) -> Fence {
        if group == COUNCIL { self.council_fence } else { self.regions[&group].fence }
    }

    /// Whether every replica has forgotten its votes, as on an empty disk.
    pub fn is_blank(&self) -> bool {
        self.regions.values().all(|it| it.fence == Fence::Forgotten)
            && self.council_fence == Fence::Forgotten
    }

    /// The sequence numbers below [`Log::sequence`] that this disk is sure not to have used.
    pub fn skipped(&self) -> Vec<Range<u64>> {
        self.skipped.iter().map(|(_, numbers)| numbers.clone()).collect()
    }

    /// The oldest segment that may hold a vote of the region which still matters.
    pub fn live_from(&self, region: RegionId) -> Option<u64> {
        let votes = self.regions.get(&region).filter(|it| it.logged.highest() > Height(0))?;
        // A prevote may be cast a height ahead, and a start cannot tell whether it has read all the
        // votes of the first height that it meets.
        Some(votes.heights_begun[0].segment)
    }

    pub fn logged(&self, region: RegionId) -> Option<&LoggedVotes> {
        Some(&self.regions.get(&region)?.logged)
    }

    pub fn last_lock(&self, region: RegionId) -> Option<&(Hashed<Header>, Extent)> {
        self.regions.get(&region)?.last_lock.as_ref()
    }

    pub fn in_council(&self) -> &CouncilVotes {
        &self.council
    }

    /// How the log ended when the start read it, and whether an operator vouched for that end.
    fn log_end<'a>(&self, log: &Log, skipped: &'a [Range<u64>]) -> (LogEnd<'a>, bool) {
        let end = LogEnd { previous: self.previous_flush, last: log.sequence(), skipped };
        (end, self.is_vouched_for)
    }

    /// Logs any record but a commit.
    pub fn append(&mut self, log: &mut Log, group: RegionId, record: &LogRecord) {
        let entry = match record {
            LogRecord::Lock { block, polka } => {
                let polka = log.hold(block.header.vote(polka.round, VoteKind::Prevote), polka);
                let inputs = pack_inputs(&self.world, block).into();
                Entry::Lock { header: block.header.clone(), inputs, polka }
            }
            other => Entry::Replica(group, other.clone()),
        };
        let extent = log.append(&entry);
        self.note(&mut log.segments, group, record, extent);
    }

    pub fn keep_council_votes(&mut self, log: &mut Log, votes: CouncilVotes) {
        log.append(&Entry::CouncilVotes(votes.clone()));
        self.council = votes;
    }

    /// Takes it that the server has cast no vote in the council that this disk lacks.
    pub fn trust_council(&mut self, log: &mut Log) {
        self.append(log, COUNCIL, &LogRecord::Fence(Fence::Above(Height(0))));
    }

    /// Appends each fence that `replace` changes, and returns whether there was any.
    pub fn replace_fences(&mut self, log: &mut Log, replace: impl Fn(Fence) -> Fence) -> bool {
        let groups = self.regions().chain([COUNCIL]);
        let changed = groups.filter(|it| replace(self.fence(*it)) != self.fence(*it));
        let changed = Vec::from_iter(changed);
        for region in &changed {
            self.append(log, *region, &LogRecord::Fence(replace(self.fence(*region))));
        }
        !changed.is_empty()
    }

    /// Takes a record that is in the log at `extent`.
    pub fn note(
        &mut self,
        segments: &mut Segments,
        region: RegionId,
        record: &LogRecord,
        extent: Extent,
    ) {
        if let LogRecord::Fence(fence) = record {
            return self.note_fence(region, *fence);
        }
        // The disk may have lost the amendment that gave us this region.
        let Some(votes) = self.regions.get_mut(&region) else { return };
        if let LogRecord::Lock { block, .. } = record {
            votes.last_lock = Some((block.header.clone(), extent));
        }
        let before = votes.logged.height();
        votes.logged.note(record);
        if votes.logged.height() > before {
            votes.logged_since = extent.place.segment;
            let [_, older, last] = votes.heights_begun;
            votes.heights_begun = [older, last, extent.place];
        }
        segments.note_height(
            extent.place.segment,
            region,
            record.logged_height().unwrap_or_default(),
        );
    }

    fn note_fence(&mut self, group: RegionId, fence: Fence) {
        match self.regions.get_mut(&group) {
            Some(votes) => votes.fence = fence,
            None if group == COUNCIL => self.council_fence = fence,
            None => return,
        }
        if self.is_blank() {
            self.was_blank = true;
            self.skipped.clear();
        }
    }

    /// Takes the head of a flush that a start has found, before its entries.
    pub fn recall_flush(&mut self, flush: Flush) {
        self.end_recall();
        self.note_flush(flush.place.segment, flush.skipped());
        (self.previous_flush, self.is_vouched_for) = (flush.previous, false);
    }

    /// Call it when all that has been recalled so far is whole flushes.
    pub fn end_recall(&mut self) {
        self.was_blank = self.is_blank();
    }

    /// Takes the numbers that a flush has left out, if any.
    pub fn note_flush(&mut self, segment: u64, skipped: Range<u64>) {
        if !skipped.is_empty() && !self.was_blank {
            self.skipped.push((segment, skipped));
        }
        self.was_blank = self.is_blank();
    }

    /// Takes the numbers that were left out before this flush, which has just restated the fences.
    pub fn recall_skipped(&mut self, skipped: Vec<(u64, Range<u64>)>, flush: Flush) {
        self.skipped = skipped;
        self.recall_flush(flush);
    }

    /// The numbers for a new segment to restate.
    pub fn skipped_to_restate(&mut self, log: &Log) -> Vec<(u64, Range<u64>)> {
        // The last segment to be trimmed stays on the disk until it is reused.
        let oldest = log.segments.range(..).next().map_or(0, |(oldest, _)| oldest);
        self.skipped.retain(|(segment, _)| segment + 1 >= oldest);
        self.skipped.clone()
    }

    pub fn recall_council_votes(&mut self, votes: CouncilVotes) {
        self.council = votes;
    }

    pub fn recall_vouched(&mut self) {
        self.is_vouched_for = true;
    }

    pub fn recall_damage(&mut self, place: Place) {
        self.damage_seen.insert(place);
    }

    /// Makes every replica forget its votes if any of this damage is new, and the lost flushes may have
    /// held a vote that still matters. `start` says where the block is from which a start executes a region
    /// again. Returns whether any was new, and the votes must then be restated.
    pub fn note_damage(
        &mut self,
        log: &Log,
        mut damage: Vec<Place>,
        start: impl Fn(RegionId) -> Option<Place>,
    ) -> bool {
        damage.retain(|place| !self.damage_seen.contains(place));
        let Some(&last) = damage.last() else { return false };
        // A prevote may be cast a height ahead, so the newest votes must be two heights above one that
        // came later.
        let has_outgrown = |(region, votes): (&RegionId, &RegionVotes)| {
            votes.fence == Fence::Forgotten
                || (votes.heights_begun[0] > last && start(*region) > Some(last))
        };
        // Each segment restates the fences and the council's votes.
        if last.segment < log.end().segment && self.regions.iter().all(has_outgrown) {
            warn_of_old_damage();
        } else {
            tracing::warn!(
                "the log is damaged, so this server will not vote until its groups have let it rejoin"
            );
            self.regions.values_mut().for_each(|votes| votes.fence = Fence::Forgotten);
            self.council_fence = Fence::Forgotten;
            self.skipped.clear();
        }
        self.damage_seen.extend(damage);
        true
    }

    /// Takes damage in the segments that the start left unread, which hold no vote that matters.
    pub fn note_old_damage(&mut self, log: &mut Log, damage: Vec<Place>) {
        let new = Vec::from_iter(damage.into_iter().filter(|it| self.damage_seen.insert(*it)));
        if !new.is_empty() {
            warn_of_old_damage();
        }
        new.into_iter().for_each(|place| _ = log.append(&Entry::DamageSeen(place)));
    }

    /// Appends again what belongs to no height: the fences, the council's votes and the notes of damage.
    pub fn restate(&mut self, log: &mut Log) {
        for group in self.regions().chain([COUNCIL]) {
            log.append(&Entry::Replica(group, LogRecord::Fence(self.fence(group))));
        }
        log.append(&Entry::CouncilVotes(self.council.clone()));
        self.damage_seen.retain(|place| log.segments.get(place.segment).is_some());
        for place in &self.damage_seen {
            log.append(&Entry::DamageSeen(*place));
        }
    }

    /// Copies a region's logged votes and lock, if segment `from` holds any that are above `floor`. They
    /// are copied all together, because a replay takes the last lock that it reads as the newest.
    pub fn copy_out_of(&mut self, log: &mut Log, from: u64, region: RegionId, floor: Height) {
        let votes = self.regions.get_mut(&region).expect("only hosted regions are logged");
        if votes.logged_since > from || votes.logged.highest() <= floor {
            return;
        }
        votes.logged_since = log.end().segment;
        for record in Vec::from_iter(votes.logged.records()) {
            self.append(log, region, &record);
        }
        log.note_copy(from);
    }
}

fn warn_of_old_damage() {
    tracing::warn!("old history in the log is damaged, so this disk may be failing");
}

#[cfg(test)]
impl VoteLog {
    pub fn logged_since(&self, region: RegionId) -> u64 {
        self.regions[&region].logged_since
    }
}
