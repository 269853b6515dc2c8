//! Subscribes to every region from a checkpoint, and writes down what the client has verified.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use baton_audit::{Entry, Recorder, Spans};
use baton_client::{Error, News, Options, Session, Ticket, VerifiedBlock, VerifiedCheckpoint};
use baton_protocol::*;
use baton_transport::{Endpoint, now};

use crate::{connection::agency_with, output::listed};

const GLANCE: Duration = Duration::from_millis(50);
/// The most that a crash can take from the recording.
const SYNC_EVERY: Duration = Duration::from_secs(1);
const SURVEY_EVERY: Duration = Duration::from_secs(5);
const SURVEY_TIME: Duration = Duration::from_secs(2);
/// The timeout for one checkpoint. It can be long, since the client turns from one replica to the
/// next by itself. When it expires we only ask again.
const CHECKPOINT_TIME: Duration = Duration::from_secs(600);

/// How far one region has got.
struct Track {
    /// The tick at or before which its checkpoint is sought.
    at_most: Tick,
    /// The checkpoint, held back until the block after it has come. If the servers trim that block
    /// first, we must start from a later checkpoint.
    checkpoint: Option<(Tick, Entry)>,
    /// The first and the last tick that are written.
    ticks: Option<[Tick; 2]>,
    /// When it last gave a block, or was warned of.
    noted: Moment,
}

pub struct RecordingClient {
    session: Session,
    endpoint: Endpoint,
    recorder: Recorder,
    signer: (AgencyId, SecretKey),
    /// What the servers know the recording by.
    id: u64,
    tracks: Vec<Track>,
    requests: BTreeMap<Ticket, RegionId>,
    /// The offences that are recorded. Every server repeats its evidence, and one proof of each is
    /// enough.
    offences: BTreeSet<(RegionId, &'static str, Vec<ServerId>)>,
    is_over: bool,
    /// Why it cannot go on.
    failure: Option<Error>,
    surveys_open: usize,
    next_survey: Moment,
    next_sync: Moment,
    patience: Duration,
}

impl RecordingClient {
    pub fn new(
        world: Arc<World>,
        key: &SecretKey,
        (id, recorder, spans): (u64, Recorder, Spans),
        from: Tick,
        patience: Duration,
    ) -> Result<Self> {
        let start = now().steady;
        let at_most = from.max(world.first_tick());
        let track = |region| Track {
            at_most,
            checkpoint: None,
            ticks: spans.get(&region).copied(),
            noted: start,
        };
        let mut recording_client = Self {
            session: Session::new(world.clone(), &[], Options::new(ClientId(rand::random())))?,
            endpoint: Endpoint::new(world.clone(), key, None)?,
            recorder,
            signer: (agency_with(&world, key)?, key.clone()),
            id,
            tracks: world.region_ids().map(track).collect(),
            requests: BTreeMap::new(),
            offences: BTreeSet::new(),
            is_over: false,
            failure: None,
            surveys_open: 0,
            next_survey: start,
            next_sync: start,
            patience,
        };
        world.region_ids().try_for_each(|region| match spans.get(&region) {
            Some([_, last]) => recording_client.follow(region, *last),
            None => recording_client.seek_checkpoint(region),
        })?;
        Ok(recording_client)
    }

    /// The first and the last tick that every region has.
    pub fn ticks(&self) -> Option<[Tick; 2]> {
        let share = |[first, last]: [Tick; 2], track: &Track| {
            track.ticks.map(|[from, to]| [first.max(from), last.min(to)])
        };
        let shared = self.tracks.iter().try_fold([Tick(0), Tick::NEVER], share);
        shared.filter(|[first, last]| first < last)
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
        self.session.turn(&mut self.endpoint, moment + GLANCE);
        self.recorder.append_amendments(self.session.world())?;
        while let Some(update) = self.session.next_update() {
            self.on_news(update.news)?;
        }
        Ok(())
    }

    /// Signs and saves what has been written, and tells the servers how far that goes.
    fn sync(&mut self) -> Result<()> {
        self.recorder.sign(self.signer.0, &self.signer.1)?;
        self.recorder.sync()?;
        let tracks = self.session.world().region_ids().zip(&self.tracks);
        let ticks = tracks.filter_map(|(region, track)| Some((region, track.ticks?[1])));
        let ticks = ticks.filter(|_| !self.is_over).collect();
        self.session.tell_recorded(&RecorderPlace { recording: self.id, ticks });
        Ok(())
    }

    /// Nobody will go on with the recording, so the servers need not warn that it is behind.
    pub fn end_for_good(&mut self) {
        self.is_over = true;
    }

    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// Tells the servers where we stop, and asks once more for what they have proven.
    pub fn take_leave(&mut self) -> Result<()> {
        self.sync()?;
        self.survey()?;
        while self.surveys_open > 0 {
            self.turn()?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        self.recorder.sign(self.signer.0, &self.signer.1)?;
        self.recorder.finish()?;
        self.failure.map_or(Ok(()), Err).context("a recording has no gaps, so this one ends here")
    }

    fn on_news(&mut self, news: News) -> Result<()> {
        match news {
            News::Checkpoint(ticket, checkpoint) => {
                self.requests.remove(&ticket);
                self.on_checkpoint(&checkpoint)
            }
            News::Block(_, block) => self.on_block(&block),
            News::Failed(ticket, error) => match self.requests.remove(&ticket) {
                Some(region) => self.on_failure(region, error),
                None => Err(error.into()),
            },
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

    fn seek_checkpoint(&mut self, region: RegionId) -> Result<()> {
        let at_most = self.tracks[region.index()].at_most;
        let ticket = self.session.checkpoint(now(), region, at_most, CHECKPOINT_TIME)?;
        self.requests.insert(ticket, region);
        Ok(())
    }

    fn on_checkpoint(&mut self, checkpoint: &VerifiedCheckpoint) -> Result<()> {
        let (region, tick) = (checkpoint.region, checkpoint.id().tick);
        let bytes = checkpoint.bytes().to_vec().into();
        let entry = match checkpoint.proof().filter(|_| checkpoint.id().height > Height(0)) {
            Some(proof) => Entry::Checkpoint { proof: proof.clone(), bytes },
            None => Entry::Genesis { region, bytes },
        };
        self.tracks[region.index()].checkpoint = Some((tick, entry));
        self.follow(region, tick)
    }

    fn follow(&mut self, region: RegionId, after: Tick) -> Result<()> {
        self.requests.insert(self.session.subscribe(region, Some(after.next()))?, region);
        Ok(())
    }

    fn on_block(&mut self, block: &VerifiedBlock) -> Result<()> {
        let track = &mut self.tracks[block.region().index()];
        if let Some((tick, checkpoint)) = track.checkpoint.take() {
            self.recorder.append(&checkpoint)?;
            track.ticks = Some([tick; 2]);
        }
        self.recorder.append(&Entry::Block(CertifiedBlock::clone(&block.certified)))?;
        track.ticks = track.ticks.map(|[first, _]| [first, block.header().last_tick]);
        track.noted = now().steady;
        Ok(())
    }

    fn on_failure(&mut self, region: RegionId, error: Error) -> Result<()> {
        let track = &mut self.tracks[region.index()];
        match (error, track.ticks) {
            (Error::TimedOut(_), None) => {}
            (Error::Trimmed { oldest, .. }, None) => {
                // Move on by at least one checkpoint interval. `oldest` may come from a liar, who
                // could otherwise make us advance a tick at a time.
                let stride = self.session.world().limits().checkpoint_ticks;
                track.at_most = oldest.max(track.at_most.plus(stride));
            }
            (error, _) => {
                self.failure.get_or_insert(error);
                self.end_for_good();
                return Ok(());
            }
        }
        self.seek_checkpoint(region)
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
        for (region, track) in self.tracks.iter_mut().enumerate() {
            // A region that has every tick that is due is paused, and not silent.
            let reached = track.ticks.map(|[_, last]| last);
            if reached.or(track.checkpoint.as_ref().map(|(tick, _)| *tick)) >= Some(due) {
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
