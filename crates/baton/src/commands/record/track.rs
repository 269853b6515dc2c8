//! How far the recording of one region has got, and which of its checkpoints are worth keeping.

use std::{mem, time::Duration};

use baton_audit::{Entry, Span};
use baton_protocol::{CertifiedBlock, CheckpointId, Moment, Tick, encoded_len};

/// A region that gives no block for this long, and whose servers tell of none, has halted.
const HALTED_AFTER: Duration = Duration::from_secs(5);
/// For this long the servers' word of how far they are counts as new.
const OFFER_LASTS: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Track {
    /// The first and the last tick that are written, whatever gaps lie between.
    pub ticks: Option<Span>,
    /// The last tick of earlier runs, whose parts may have left the folder. Those are recorded again as
    /// far as the servers have them, since they may have been moved away for damage.
    archived: Option<Tick>,
    /// Whether it has been [`Stage::Rescuing`]. Only once, since a silent server makes that slow.
    has_tried_rescue: bool,
    /// Whether it may yet ask for the blocks after the archived ones with no checkpoint, also only once.
    may_follow_archive: bool,
    until: Tick,
    pub stage: Stage,
    /// The tick at or before which that checkpoint is sought, or last was.
    pub at_most: Tick,
    /// When it last gave a block, or was warned of.
    pub noted: Moment,
    last_block: Moment,
    /// The furthest tick that f+1 of its servers have said that they have, and when they last spoke.
    offered: Tick,
    offered_at: Option<Moment>,
    /// The tick of the newest checkpoint that its headers have named.
    named: Option<Tick>,
    /// The bytes of blocks since the last checkpoint that was kept.
    replay_bytes: u64,
}

#[derive(Clone)]
pub enum Stage {
    /// It needs a checkpoint to begin from.
    Seeking,
    /// The same, from any one server, since the others have dropped the ticks after the archived ones.
    /// A liar's checkpoint from before `floor` would keep us behind while more are dropped.
    Rescuing {
        floor: Tick,
    },
    /// The checkpoint of this tick is held back until the block after it has come. If the servers trim
    /// that block first, we must begin from a later one. With none, the archived parts lead to this tick.
    Holding(Tick, Option<Box<Entry>>),
    Following,
    /// Its last ticks were recorded in parts that have left the folder, and the servers have only later ones.
    Archived,
}

impl Track {
    pub fn new(ticks: Option<Span>, archived: Option<Tick>, wanted: Span, now: Moment) -> Self {
        let Span { start: from, end: until } = wanted;
        // Whoever asks for a later beginning is not owed the ticks before it.
        let archived = archived.filter(|tick| ticks.is_some() || from <= *tick);
        let stage = if ticks.is_some() { Stage::Following } else { Stage::Seeking };
        Self {
            ticks,
            archived,
            has_tried_rescue: false,
            // A recorder that stopped before its first block has a place, but has written no state.
            may_follow_archive: archived
                .is_some_and(|tick| (ticks.is_some() || from < tick) && tick < until),
            until,
            stage,
            // `--from` says only where a track with no ticks begins.
            at_most: ticks.map_or(from, |it| it.end.min(from)),
            noted: now,
            last_block: now,
            offered: Tick(0),
            offered_at: None,
            named: None,
            replay_bytes: u64::MAX,
        }
    }

    /// The last tick that is written, whether or not it is still in the folder.
    pub fn written(&self) -> Option<Tick> {
        self.ticks.map(|ticks| ticks.end).max(self.archived)
    }

    /// The tick after which it has all that the servers would give, if `--from` once left out those up to
    /// `skipped`. What it records again counts once it has met the archived parts.
    pub fn start(&self, skipped: Tick) -> Tick {
        let whole = self.ticks.filter(|ticks| Some(ticks.end) == self.written());
        whole.map_or(skipped, |ticks| ticks.start.min(skipped))
    }

    /// The tick after which it is to go on, even if it has no block yet.
    pub fn place(&self) -> Option<Tick> {
        self.written().or(self.reached())
    }

    pub fn on_offer(&mut self, tick: Tick, now: Moment) {
        (self.offered, self.offered_at) = (self.offered.max(tick), Some(now));
    }

    /// Whether it is behind the clock only because its group has no more to give: that has halted, or is
    /// late by more than `slack` ticks.
    pub fn is_excused(&self, now: Moment, due: Tick, slack: u32) -> bool {
        let place = self.place().unwrap_or_default();
        let is_late =
            due.since(place) > slack && self.offered_at.is_some_and(|at| now - at < OFFER_LASTS);
        (now - self.last_block >= HALTED_AFTER || is_late) && (self.offered..due).contains(&place)
    }

    /// Whether blocks come, as far as they are asked for.
    pub fn is_fed(&self, now: Moment, horizon: Tick) -> bool {
        let is_asked = !self.is_seeking() && !self.is_archived();
        is_asked
            && (now - self.last_block < HALTED_AFTER
                || self.reached() < Some(self.offered.min(horizon)))
    }

    pub fn reached(&self) -> Option<Tick> {
        match self.stage {
            Stage::Holding(tick, _) => Some(tick),
            _ => self.ticks.map(|ticks| ticks.end),
        }
    }

    /// The servers have nothing before `oldest`. This moves on by at least `stride` each time, so that a
    /// liar cannot make it advance a tick at a time. But no recording has the ticks after `owed`, so it passes
    /// that only once it has been refused there.
    pub fn on_trimmed(&mut self, oldest: Tick, stride: u32, owed: Option<Tick>) {
        let furthest = owed.filter(|it| self.at_most < *it).unwrap_or(Tick::NEVER);
        self.at_most = oldest.max(self.at_most.plus(stride)).min(furthest);
        self.stage = Stage::Seeking;
        let skipped = |it: &Tick| self.reached() < Some(*it) && *it < self.at_most;
        let Some(archived) = self.archived.filter(skipped) else { return };
        if !mem::replace(&mut self.has_tried_rescue, true) {
            let floor = archived.minus(stride.saturating_mul(2));
            (self.stage, self.at_most) = (Stage::Rescuing { floor }, archived);
        } else if mem::take(&mut self.may_follow_archive) {
            // A checkpoint would only have let the folder be read without the archive.
            (self.stage, self.at_most) = (Stage::Holding(archived, None), archived);
        }
    }

    pub fn on_timeout(&mut self) {
        if self.is_seeking() {
            self.stage = Stage::Seeking;
        }
    }

    pub fn is_seeking(&self) -> bool {
        matches!(self.stage, Stage::Seeking | Stage::Rescuing { .. })
    }

    /// Takes the one that it sought. One that is older than our last tick is of no use.
    pub fn on_checkpoint(&mut self, tick: Tick, entry: Entry) {
        self.stage = if matches!(self.stage, Stage::Rescuing { floor } if tick < floor) {
            Stage::Seeking
        } else if self.ticks.is_some_and(|ticks| tick <= ticks.end) {
            Stage::Following
        } else if self.until <= tick && Some(self.until) <= self.archived {
            Stage::Archived
        } else {
            Stage::Holding(tick, Some(entry.into()))
        };
    }

    pub fn is_archived(&self) -> bool {
        matches!(self.stage, Stage::Archived)
    }

    /// Returns what is to be written for this block.
    pub fn on_block(&mut self, block: CertifiedBlock, now: Moment) -> Vec<Entry> {
        let (region, span) = (block.header().region, Span::of(block.header()));
        let mut entries = Vec::new();
        if let Stage::Holding(_, state) = mem::replace(&mut self.stage, Stage::Following) {
            let after =
                self.written().filter(|it| *it < span.start).or(self.ticks.map(|it| it.end));
            entries.extend(after.map(|after| Entry::Gap { region, after }));
            self.named = Some(span.start);
            self.replay_bytes = if state.is_some() { 0 } else { u64::MAX };
            entries.extend(state.map(|it| *it));
        }
        self.ticks = Some(Span { end: span.end, ..self.ticks.unwrap_or(span) });
        self.at_most = self.at_most.min(span.end);
        (self.noted, self.last_block) = (now, now);
        self.replay_bytes = self.replay_bytes.saturating_add(encoded_len(&block) as u64);
        entries.push(Entry::Block(block));
        entries
    }

    /// Takes the checkpoint that a block names. It is kept if reading it is quicker than replaying the
    /// blocks since the last, or if it is a minute's first. Blocks whose state is in a lost part cannot be read.
    pub fn wants(&mut self, checkpoint: CheckpointId, minute_ticks: u32) -> bool {
        let is_first_of =
            |ticks| self.named.is_some_and(|it| it.0 / ticks < checkpoint.tick.0 / ticks);
        let is_wanted =
            is_first_of(if checkpoint.size <= self.replay_bytes { 1 } else { minute_ticks });
        self.named = self.named.max(Some(checkpoint.tick));
        if is_wanted {
            self.replay_bytes = 0;
        }
        is_wanted
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{
        CertifiedBlock, CheckpointId, Header, Moment, Tick, encoded_len, testing::Fixture,
    };

    use super::{Entry, Span, Stage, Track};

    /// Its archive ends at tick 900, and a quorum has nothing before `oldest`.
    fn refused(oldest: u32) -> Track {
        let mut track = Track::new(None, Some(Tick(900)), Span::ALL, Moment(0));
        track.on_trimmed(Tick(oldest), 200, None);
        track
    }

    fn offered(tick: u32) -> Track {
        let mut track = refused(4_000);
        let entry = Entry::Genesis { region: Default::default(), bytes: Default::default() };
        track.on_checkpoint(Tick(tick), entry);
        track
    }

    /// The ways in which asking every server for a checkpoint can fail, up to a quorum's next refusal.
    fn unrescued() -> [Track; 4] {
        let mut timed_out = refused(4_000);
        timed_out.on_timeout();
        [timed_out, refused(4_000), offered(800), offered(200)].map(|mut track| {
            track.on_trimmed(Tick(4_200), 200, None);
            track
        })
    }

    fn block_at(tick: u32) -> CertifiedBlock {
        let header = Header { first_tick: Tick(tick), last_tick: Tick(tick), ..Header::default() };
        let commit = Fixture::grid(1, 1, 1).certify(header).into();
        CertifiedBlock { commit, changes: Default::default() }
    }

    #[test]
    fn every_server_is_asked_once_before_the_ticks_after_an_archive_are_given_up() {
        assert!(matches!(refused(800).stage, Stage::Seeking), "no tick would be lost");
        let track = refused(4_000);
        assert!(matches!((track.stage, track.at_most), (Stage::Rescuing { .. }, Tick(900))));
        assert_eq!([800, 200].map(|tick| offered(tick).reached()), [Some(Tick(800)), None]);
        for mut track in unrescued() {
            assert!(!track.is_seeking(), "no checkpoint is waited for again");
            track.on_trimmed(Tick(4_200), 200, None);
            assert!(matches!((track.stage, track.at_most), (Stage::Seeking, Tick(4_200))));
        }
    }

    #[test]
    fn the_blocks_after_an_archive_are_recorded_though_no_checkpoint_can_be_had() {
        for mut track in unrescued() {
            assert_eq!(track.reached(), Some(Tick(900)));
            assert!(matches!(track.on_block(block_at(901), Moment(0))[..], [Entry::Block(_)]));
            let next = CheckpointId { tick: Tick(1_000), size: 1 << 30, ..Default::default() };
            assert!(track.wants(next, 1_200), "the folder has no state yet");
        }
    }

    #[test]
    fn no_blocks_go_without_a_checkpoint_if_nothing_was_written_or_the_end_is_archived() {
        for (archived, until) in [(0, 5_000), (900, 900)] {
            let wanted = Span { start: Tick(0), end: Tick(until) };
            let mut track = Track::new(None, Some(Tick(archived)), wanted, Moment(0));
            (0..2).for_each(|_| track.on_trimmed(Tick(4_000), 200, None));
            assert!(matches!((track.stage, track.at_most), (Stage::Seeking, Tick(4_000))));
        }
    }

    #[test]
    fn a_track_that_has_ticks_goes_on_from_the_oldest_that_is_kept_whatever_from_says() {
        let (own, late) = (Span { start: Tick(0), end: Tick(100) }, Tick(1_000));
        let wanted = Span { start: late, end: Tick::NEVER };
        let mut begun = Track::new(None, None, wanted, Moment(0));
        begun.on_block(block_at(100), Moment(0));
        for mut track in [Track::new(Some(own), None, wanted, Moment(0)), begun] {
            track.on_trimmed(Tick(400), 200, None);
            assert_eq!(track.at_most, Tick(400));
        }
    }

    #[test]
    fn a_tick_that_no_recording_has_is_passed_only_once_it_has_been_refused() {
        let mut track = Track::new(None, None, Span::ALL, Moment(0));
        let sought = [400, 400, 400].map(|oldest| {
            track.on_trimmed(Tick(oldest), 200, Some(Tick(505)));
            track.at_most.0
        });
        assert_eq!(sought, [400, 505, 705]);
    }

    #[test]
    fn a_checkpoint_is_kept_once_the_blocks_since_the_last_outweigh_it() {
        let commit = Fixture::grid(1, 1, 1).certify(Header::default()).into();
        let block = CertifiedBlock { commit, changes: Default::default() };
        // Every tenth block names a new checkpoint, which is as long as so many blocks.
        let kept = |blocks: u64, minute_ticks| {
            let mut track = Track::new(Some(Span::default()), None, Span::ALL, Moment(0));
            let size = blocks * encoded_len(&block) as u64;
            Vec::from_iter((1..=50).filter(|tick| {
                track.on_block(block.clone(), Moment(0));
                track.wants(
                    CheckpointId { tick: Tick(tick / 10 * 10), size, ..Default::default() },
                    minute_ticks,
                )
            }))
        };
        assert_eq!(kept(10, 99), [10, 20, 30, 40, 50]);
        assert_eq!(kept(25, 99), [10, 40]);
        assert_eq!(kept(99, 25), [10, 30, 50], "each minute has one");
    }
}
