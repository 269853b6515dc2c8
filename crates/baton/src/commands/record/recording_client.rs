//! Subscribes to some regions, each from a checkpoint, and writes down what the client has verified.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use baton_audit::{Entry, Recorder, Span, Spans};
use baton_client::{
    Error, Farewell, KeyFinder, News, Options, Session, Ticket, VerifiedBlock, VerifiedCheckpoint,
};
use baton_protocol::*;
use baton_transport::{Endpoint, now};

use super::{
    checkpoint_queue::CheckpointQueue,
    metrics::Metrics,
    place_file::PlaceFile,
    track::{Stage, Track},
};
use crate::{connection::agency_with, output::listed};

const GLANCE: Duration = Duration::from_millis(50);
/// The most that a crash can take from the recording.
const SYNC_EVERY: Duration = Duration::from_secs(1);
/// In between, the open parts show how far it has got.
const SAVE_PLACE_EVERY: Duration = Duration::from_secs(60);
const SURVEY_EVERY: Duration = Duration::from_secs(5);
const SURVEY_TIME: Duration = Duration::from_secs(2);
/// The timeout for one checkpoint. It can be long, since the client turns from one replica to the
/// next by itself. When it expires we only ask again.
const CHECKPOINT_TIME: Duration = Duration::from_secs(600);
/// The same for one that is only wanted along the way, and is then left out.
const LATER_CHECKPOINT_TIME: Duration = Duration::from_secs(60);
/// The same for one that a quorum has dropped. It is short, since later ticks are being dropped too.
const RESCUE_TIME: Duration = Duration::from_secs(10);

/// What is to be recorded.
pub struct Task {
    pub place_file: PlaceFile,
    pub regions: BTreeSet<RegionId>,
    /// What the recording has already.
    pub spans: Spans,
    /// Where the other regions begin.
    pub from: Tick,
    pub until: Tick,
    /// How long a region may be silent before it is warned of.
    pub patience: Duration,
}

pub struct RecordingClient {
    session: Session,
    endpoint: Endpoint,
    key_finder: KeyFinder,
    recorder: Recorder,
    metrics: Metrics,
    place_file: PlaceFile,
    tracks: BTreeMap<RegionId, Track>,
    /// The subscriptions, and the searches for a checkpoint to begin from. Any other checkpoint is only
    /// wanted along the way.
    requests: BTreeMap<Ticket, RegionId>,
    checkpoints: CheckpointQueue,
    /// The offences that are recorded. Every server repeats its evidence, and one proof of each is
    /// enough.
    offences: BTreeSet<(RegionId, &'static str, Vec<ServerId>)>,
    /// The tick that the newest renewal in the recording counts as reached.
    dated: Tick,
    is_over: bool,
    /// Why it cannot go on.
    failure: Option<Error>,
    /// When it last had a key that the servers take.
    key_held: Moment,
    surveys_open: usize,
    next_survey: Moment,
    next_sync: Moment,
    next_save: Moment,
    until: Tick,
    patience: Duration,
}

impl RecordingClient {
    pub fn new(
        world: Arc<World>,
        (key, key_finder): (&SecretKey, KeyFinder),
        mut recorder: Recorder,
        Task { mut place_file, regions, spans, from, until, patience }: Task,
        metrics: Metrics,
    ) -> Result<Self> {
        let (start, from) = (now().steady, from.max(world.first_tick()));
        let wanted = Span { start: from, end: until };
        let track = |region| {
            Track::new(spans.get(&region).copied(), place_file.reached(region), wanted, start)
        };
        let tracks = BTreeMap::from_iter(regions.iter().map(|region| (*region, track(*region))));
        if tracks.values().any(|track| track.written() > track.reached().max(Some(from))) {
            tracing::warn!(
                "the newest parts have left the folder, so their ticks are recorded again"
            );
        }
        place_file.save(&places(&tracks))?;
        recorder.sign_as(agency_with(&world, key)?, key.clone());
        metrics.regions.set(regions.len() as f64);
        let options =
            Options { tries_every_server: true, ..Options::new(ClientId(rand::random())) };
        let mut recording_client = Self {
            session: Session::new(world.clone(), &[], options)?,
            endpoint: Endpoint::new(world.clone(), key, None)?,
            key_finder: key_finder.clone(),
            recorder,
            metrics,
            place_file,
            tracks,
            requests: BTreeMap::new(),
            checkpoints: CheckpointQueue::default(),
            offences: BTreeSet::new(),
            dated: world.first_tick(),
            is_over: false,
            failure: None,
            key_held: start,
            surveys_open: 0,
            next_survey: start,
            next_sync: start,
            next_save: start + SAVE_PLACE_EVERY,
            until,
            patience,
        };
        recording_client.session.find_new_keys_with(key_finder);
        regions.into_iter().try_for_each(|region| recording_client.request(region))?;
        Ok(recording_client)
    }

    /// The first and the last tick that all of our regions have.
    pub fn ticks(&self) -> Option<Span> {
        let share = |shared: Span, track: &Track| Some(shared.shared_with(track.ticks?));
        self.tracks.values().try_fold(Span::ALL, share).filter(|shared| shared.ticks() > 0)
    }

    pub fn has_reached_its_end(&self) -> bool {
        let has_it = |track: &Track| track.ticks.is_some_and(|it| it.end >= self.until);
        match self.is_end_archived() {
            true => self.tracks.values().all(|it| has_it(it) || it.is_archived()),
            false => self.ticks().is_some_and(|ticks| ticks.end >= self.until),
        }
    }

    pub fn is_end_archived(&self) -> bool {
        self.tracks.values().any(Track::is_archived)
    }

    pub fn evidence(&self) -> usize {
        self.offences.len()
    }

    /// Waits a moment for news, and writes it down.
    pub fn turn(&mut self) -> Result<()> {
        let moment = now().steady;
        if moment >= self.next_survey {
            self.survey()?;
        }
        if moment >= self.next_sync {
            self.next_sync = moment + SYNC_EVERY;
            self.sync()?;
            self.warn_of_silence(moment);
        }
        let key_before = self.endpoint.key();
        self.session.turn(&mut self.endpoint, moment + GLANCE);
        if let (Party::Agency(agency), true) =
            (self.endpoint.me(), self.endpoint.key() != key_before)
            && let Some(key) = (self.key_finder)(self.session.world(), agency)
        {
            self.recorder.sign_as(agency, key);
        }
        // A service gets its key only at a start, so it must stop in order to get the new one.
        if self.session.world().edition().former_holder(&self.endpoint.key()).is_none() {
            self.key_held = moment;
        } else if moment >= self.key_held + self.patience {
            self.failure.get_or_insert(Error::KeyRetired);
        }
        self.recorder.append_amendments(self.session.world())?;
        while let Some(update) = self.session.next_update() {
            self.on_news(update.news)?;
        }
        let is_any_seeking = self.tracks.values().any(Track::is_seeking);
        while let Some((region, tick)) = self.checkpoints.pop(is_any_seeking) {
            self.session.checkpoint(now(), region, tick, LATER_CHECKPOINT_TIME)?;
        }
        Ok(())
    }

    /// Saves what has come, and tells the servers how far that goes.
    fn sync(&mut self) -> Result<()> {
        if now().steady >= self.next_save {
            self.note_renewal()?;
        }
        self.recorder.sync()?;
        self.note_place()?;

        let (due, world) = (self.session.time(now()).tick, self.session.world());
        let saved = self.tracks.values().map(|track| track.ticks.map(|it| it.end)).min();
        let saved = saved.flatten().unwrap_or(world.first_tick());
        self.metrics.tick.set(saved.0.into());
        self.metrics.lag_seconds.set(f64::from(due.since(saved)) / f64::from(world.tick_hz()));
        self.metrics.syncs.inc();
        Ok(())
    }

    /// The council's newest entry proves to a reader that no earlier change of the clock was left out.
    fn note_renewal(&mut self) -> Result<()> {
        let newest = self.session.clock().certified.clone();
        if let Some(certified) = newest.filter(|it| it.entry.reached > self.dated) {
            self.dated = certified.entry.reached;
            self.recorder.append(&Entry::Clock(certified))?;
        }
        Ok(())
    }

    fn note_place(&mut self) -> Result<()> {
        let (ticks, file) = (places(&self.tracks), &mut self.place_file);
        for &recording in &file.former_ids {
            self.session.tell_recorded(&RecorderPlace { recording, ticks: BTreeMap::new() });
        }
        if now().steady >= self.next_save || ticks.keys().any(|it| file.reached(*it).is_none()) {
            file.save(&ticks)?;
            self.next_save = now().steady + SAVE_PLACE_EVERY;
        }
        self.session.tell_recorded(&RecorderPlace { recording: file.id(), ticks });
        Ok(())
    }

    /// Nobody will go on with the recording, so the servers need not warn that it is behind.
    pub fn end_for_good(&mut self) {
        self.is_over = true;
    }

    pub fn is_over(&self) -> bool {
        self.is_over || self.failure.is_some()
    }

    /// Tells the servers where we stop, and asks once more for what they have proven.
    pub fn take_leave(&mut self, stopping: &AtomicBool) -> Result<()> {
        self.sync()?;
        self.next_sync = Moment::NEVER;
        if self.is_over {
            self.tell_of_the_end(stopping)?;
            self.await_checkpoints(stopping)?;
        }
        self.survey()?;
        while self.surveys_open > 0 {
            self.turn()?;
        }
        self.note_renewal()
    }

    fn tell_of_the_end(&mut self, stopping: &AtomicBool) -> Result<()> {
        let (file, deadline) = (&self.place_file, now().steady + self.patience);
        let mut farewell = Farewell::new([&file.former_ids[..], &[file.id()]].concat());
        let mut unaware = Vec::from_iter(self.tracks.keys().copied());
        while !unaware.is_empty() {
            self.session.tell_ended(now(), &mut farewell);
            if now().steady > deadline || stopping.load(Ordering::Relaxed) {
                tracing::warn!(
                    regions = listed(unaware),
                    "the servers may not know that the recording is over: if `baton status` warns of it, run this again"
                );
                break;
            }
            unaware.retain(|region| !farewell.is_heard_in(self.session.world(), *region));
            self.turn()?;
        }
        Ok(())
    }

    /// Blocks come faster than checkpoints to a recorder that catches up.
    fn await_checkpoints(&mut self, stopping: &AtomicBool) -> Result<()> {
        self.requests.keys().for_each(|ticket| self.session.unsubscribe(*ticket));
        while !self.checkpoints.is_empty() && !stopping.load(Ordering::Relaxed) {
            self.turn()?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        self.recorder.finish()?;
        self.place_file.save(&places(&self.tracks))?;
        self.failure.map_or(Ok(()), Err).context("the recording ends here")
    }

    fn on_news(&mut self, news: News) -> Result<()> {
        match news {
            News::Checkpoint(ticket, _) | News::Block(ticket, _) | News::Failed(ticket, _)
                if self.is_over && self.requests.contains_key(&ticket) =>
            {
                Ok(())
            }
            News::Checkpoint(ticket, checkpoint) => self.on_checkpoint(ticket, &checkpoint),
            News::Block(_, block) => self.on_block(&block),
            News::Failed(ticket, error) => self.on_failure(ticket, error),
            News::Status(_, reports) => {
                self.surveys_open -= 1;
                let reports = reports.into_iter().filter_map(|(_, report)| report);
                let mut convictions = reports.flat_map(|report| report.convictions);
                convictions.try_for_each(|proven| self.on_evidence(proven.evidence, proven.servers))
            }
            News::Schedule(entry) => Ok(self.recorder.append(&Entry::Clock(entry))?),
            News::Fork(evidence) => {
                match evidence.verify(&mut Verifier::new(self.session.world().clone())) {
                    Err(ProofError::Retired) => Ok(()),
                    servers => self.on_evidence(evidence, servers?),
                }
            }
            _ => Ok(()),
        }
    }

    fn track(&mut self, region: RegionId) -> &mut Track {
        self.tracks.get_mut(&region).expect("we hear only of the regions that we ask for")
    }

    /// Asks for what the region's track needs next.
    fn request(&mut self, region: RegionId) -> Result<()> {
        let track = &self.tracks[&region];
        let ticket = match track.stage {
            Stage::Seeking => {
                self.session.checkpoint(now(), region, track.at_most, CHECKPOINT_TIME)
            }
            Stage::Rescuing { .. } => {
                self.session.checkpoint_from_any_server(now(), region, track.at_most, RESCUE_TIME)
            }
            Stage::Archived => return Ok(()),
            _ => self.session.subscribe(region, track.reached().map(Tick::next)),
        };
        self.requests.insert(ticket?, region);
        Ok(())
    }

    fn on_checkpoint(&mut self, ticket: Ticket, checkpoint: &VerifiedCheckpoint) -> Result<()> {
        let (region, tick) = (checkpoint.region, checkpoint.id().tick);
        let bytes = checkpoint.bytes().to_vec().into();
        let entry = match checkpoint.proof().filter(|_| checkpoint.id().height > Height(0)) {
            Some(proof) => Entry::Checkpoint { proof: proof.clone(), bytes },
            None => Entry::Genesis { region, bytes },
        };
        if self.requests.remove(&ticket).is_none() {
            self.checkpoints.on_done();
            self.metrics.checkpoints.inc();
            return Ok(self.recorder.append(&entry)?);
        }
        self.track(region).on_checkpoint(tick, entry);
        self.request(region)
    }

    fn on_block(&mut self, block: &VerifiedBlock) -> Result<()> {
        let Header { region, first_tick, checkpoint, .. } = **block.header();
        if matches!(self.track(region).stage, Stage::Holding(_, None)) {
            tracing::warn!(
                %region,
                from = %first_tick,
                "no checkpoint can be had, so the ticks until the next can be read only with the parts that have left the folder"
            );
        }
        for entry in
            self.track(region).on_block(CertifiedBlock::clone(&block.certified), now().steady)
        {
            if let Entry::Gap { after, .. } = entry {
                tracing::warn!(%region, %after, before = %first_tick, "the servers have dropped ticks");
                self.metrics.gaps.inc();
            }
            self.recorder.append(&entry)?;
        }
        let minute_ticks = 60 * self.session.world().tick_hz();
        if self.track(region).wants(checkpoint, minute_ticks) {
            self.checkpoints.push(region, checkpoint.tick, minute_ticks);
        }
        Ok(())
    }

    fn on_failure(&mut self, ticket: Ticket, error: Error) -> Result<()> {
        let Some(region) = self.requests.remove(&ticket) else {
            self.checkpoints.on_done();
            // The servers may be down, and the end must not wait as long for each of the others.
            if self.is_over && matches!(error, Error::TimedOut(_)) {
                self.checkpoints.drop_waiting();
            }
            tracing::info!(%error, "a checkpoint is left out");
            return Ok(());
        };
        let stride = self.session.world().limits().checkpoint_ticks;
        match error {
            Error::TimedOut(_) => self.track(region).on_timeout(),
            Error::Trimmed { oldest, .. } => self.track(region).on_trimmed(oldest, stride),
            error => {
                self.failure.get_or_insert(error);
                return Ok(());
            }
        }
        self.request(region)
    }

    fn survey(&mut self) -> Result<()> {
        let servers = Vec::from_iter(self.session.world().edition().active_servers());
        self.session.status(now(), &servers, SURVEY_TIME)?;
        self.surveys_open += 1;
        self.next_survey = now().steady + SURVEY_EVERY;
        Ok(())
    }

    fn on_evidence(&mut self, evidence: Evidence, servers: Vec<ServerId>) -> Result<()> {
        if self.offences.insert((evidence.region(), evidence.name(), servers)) {
            self.recorder.append(&Entry::Evidence(evidence))?;
        }
        Ok(())
    }

    fn warn_of_silence(&mut self, moment: Moment) {
        let (mut silent, due) = (Vec::new(), self.session.time(now()).tick);
        for (region, track) in &mut self.tracks {
            // A region that has every tick that is due is paused, and not silent.
            if track.reached() >= Some(due) || track.is_archived() {
                track.noted = moment;
            }
            if moment - track.noted >= self.patience {
                track.noted = moment;
                silent.push(region);
            }
        }
        if !silent.is_empty() {
            tracing::warn!(regions = listed(silent), "still waiting for ticks");
        }
    }
}

/// The tick after which each region is to go on, even if it has no block yet.
fn places(tracks: &BTreeMap<RegionId, Track>) -> BTreeMap<RegionId, Tick> {
    tracks
        .iter()
        .filter_map(|(region, it)| Some((*region, it.written().or(it.reached())?)))
        .collect()
}
