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
use baton_audit::{Crews, Entry, Recorder, Span, Spans};
use baton_client::{
    Error, GroupReport, KeyFinder, News, Options, Report, Session, VerifiedBlock,
    VerifiedCheckpoint,
};
use baton_protocol::*;
use baton_transport::{Endpoint, now};

use super::{
    checkpoint_queue::{CheckpointQueue, Download},
    horizon::{self, Field},
    lanes::{LaneTicket, Lanes},
    metrics::Metrics,
    naming::Naming,
    place_file::{Place, PlaceFile},
    receipt,
    track::{Stage, Track},
    writer::Writer,
};
use crate::{connection::agency_with, output::listed};

const GLANCE: Duration = Duration::from_millis(50);
/// The most that a crash can take from the recording.
const SYNC_EVERY: Duration = Duration::from_secs(1);
/// In between, the open parts show how far it has got.
const SAVE_PLACE_EVERY: Duration = Duration::from_secs(60);
/// The least by which other regions may be ahead of the slowest, in seconds of play.
const LEAD_SECONDS: u32 = 4;
const HURRY_EVERY: Duration = Duration::from_millis(250);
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
    /// `None` if it is to have no name.
    pub naming: Option<Naming>,
    pub regions: BTreeSet<RegionId>,
    /// What the recording has already.
    pub spans: Spans,
    /// Where the other regions begin.
    pub from: Tick,
    pub until: Tick,
    /// How long a region may be silent before it is warned of.
    pub patience: Duration,
}

/// How far the recording had got at some moment.
struct Standing {
    tracks: BTreeMap<RegionId, Track>,
    awaited: Vec<(RegionId, Tick)>,
    lacking: BTreeSet<(RegionId, Tick)>,
    at: Moment,
    due: Tick,
}

pub struct RecordingClient {
    session: Session,
    endpoint: Endpoint,
    lanes: Lanes,
    key_finder: KeyFinder,
    writer: Writer<Standing>,
    metrics: Metrics,
    place_file: PlaceFile,
    naming: Option<Naming>,
    tracks: BTreeMap<RegionId, Track>,
    /// The subscriptions, and the searches for a checkpoint to begin from. Any other checkpoint is only
    /// wanted along the way.
    requests: BTreeMap<LaneTicket, RegionId>,
    checkpoints: CheckpointQueue,
    downloads: BTreeMap<LaneTicket, (RegionId, Tick)>,
    /// The offences that are recorded. Every server repeats its evidence, and one proof of each is
    /// enough.
    offences: BTreeSet<(RegionId, &'static str, Vec<ServerId>)>,
    /// The tick up to which the newest renewal in the recording proves the times.
    dated: Tick,
    /// Its `--from`, until it has begun, and how long it waits to hear what the world has recorded.
    from: Option<(Tick, Moment)>,
    /// The last tick of each of the folder's gaps that it has gone back for.
    refetched: Vec<(RegionId, Tick)>,
    /// It has reached its `--until`.
    is_over: bool,
    /// It takes no more blocks.
    is_leaving: bool,
    /// Why it cannot go on.
    failure: Option<anyhow::Error>,
    /// When it last had a key that the servers take.
    key_held: Moment,
    surveys_open: usize,
    next_survey: Moment,
    next_sync: Moment,
    next_hurry: Moment,
    next_save: Moment,
    /// No region is read beyond it for now.
    horizon: Tick,
    until: Tick,
    patience: Duration,
}

impl RecordingClient {
    pub fn new(
        world: Arc<World>,
        (key, key_finder): (&SecretKey, KeyFinder),
        mut recorder: Recorder,
        Task { mut place_file, naming, regions, spans, from, until, patience }: Task,
        metrics: Metrics,
    ) -> Result<Self> {
        let (start, from) = (now().steady, from.max(world.first_tick()));
        // A region that it has never had may begin later than the others did.
        if !regions.iter().all(|region| place_file.place.ticks.contains_key(region)) {
            place_file.place.began = None;
        }
        regions
            .iter()
            .for_each(|it| place_file.place.note_holes(*it, recorder.earlier_blocks(*it)));
        let later_chains = |region: &RegionId| {
            let chains = recorder.earlier_blocks(*region).iter().skip(1);
            Vec::from_iter(chains.map(|it| (*region, it.start)))
        };
        let refetched = regions.iter().flat_map(later_chains).collect();
        let wanted = Span { start: from, end: until };
        let track = |region| {
            Track::new(
                spans.get(&region).copied(),
                place_file.place.ticks.get(&region).copied(),
                wanted,
                start,
            )
        };
        let tracks = BTreeMap::from_iter(regions.iter().map(|region| (*region, track(*region))));
        if tracks.values().any(|track| track.written() > track.reached().max(Some(from))) {
            tracing::warn!(
                "the newest parts have left the folder, so their ticks are recorded again"
            );
        }
        let mut checkpoints = CheckpointQueue::new(Crews::of(&world), regions.len());
        for (region, tick) in place_file.place.lacking.iter().filter(|it| regions.contains(&it.0)) {
            checkpoints.push(*region, *tick, minute_ticks(&world));
        }
        recorder.sign_as(agency_with(&world, key)?, key.clone());
        metrics.regions.set(regions.len() as f64);
        let usual = Options::new(ClientId(rand::random()));
        let downloads_max = usual.downloads_max.max(checkpoints.under_way_max());
        let options = Options { tries_every_server: true, downloads_max, ..usual };
        let mut recording_client = Self {
            lanes: Lanes::new(&world, (key, &key_finder), &regions, &options)?,
            session: Session::new(world.clone(), &[], options)?,
            endpoint: Endpoint::new(world.clone(), key, None)?,
            key_finder: key_finder.clone(),
            writer: Writer::new(world.clone(), recorder),
            metrics,
            place_file,
            naming,
            tracks,
            requests: BTreeMap::new(),
            checkpoints,
            downloads: BTreeMap::new(),
            offences: BTreeSet::new(),
            dated: world.first_tick(),
            from: Some((from, start + patience)),
            refetched,
            is_over: false,
            is_leaving: false,
            failure: None,
            key_held: start,
            surveys_open: 0,
            next_survey: start,
            next_sync: start,
            next_hurry: start,
            next_save: start + SAVE_PLACE_EVERY,
            horizon: Tick(0),
            until,
            patience,
        };
        let resumed = recording_client.standing();
        recording_client.save_place(&resumed)?;
        recording_client.session.find_new_keys_with(key_finder);
        recording_client.begin()?;
        Ok(recording_client)
    }

    /// Asks for each region, once it knows where to begin. A recorder that is to have a name leaves out no tick
    /// that the world has yet to record, whatever `--from` says. Nor does it pass a hole before parts that were
    /// copied in, if the servers keep those ticks for it.
    fn begin(&mut self) -> Result<()> {
        let Some((from, deadline)) = self.from.filter(|_| !self.is_leaving) else { return Ok(()) };
        let (first, moment) = (self.session.world().first_tick(), now().steady);
        let naming = self.naming.as_ref().filter(|_| from > first || self.may_go_back());
        if naming.is_some() && moment < deadline && self.session.reach_council(now()).is_err() {
            return Ok(());
        }
        let due = self.session.time(now()).tick;
        let (place, mut earliest) = (&mut self.place_file.place, from);
        for (region, track) in &mut self.tracks {
            let owed =
                naming.and_then(|it| it.owed_after(&self.session, *region, (due, self.until)));
            let signed = naming.and_then(|it| it.signed(&self.session, *region));
            let kept = owed.map(|it| place.see(*region, it).min(signed.unwrap_or(Tick::NEVER)));
            let ticks = match kept.and_then(|it| place.go_back(*region, it)) {
                Some(end) => {
                    tracing::warn!(%region, after = %end, "the folder lacks ticks, so they are fetched");
                    track.ticks.filter(|it| it.start < end).map(|it| Span { end, ..it })
                }
                None if track.ticks.is_some() => continue,
                None => None,
            };
            let wanted = Span { start: from.min(owed.unwrap_or(from)), end: self.until };
            *track = Track::new(ticks, place.ticks.get(region).copied(), wanted, moment);
            if track.written().is_none() {
                place.skipped.insert(*region, wanted.start);
                // Any archived parts end before that, so the recording begins anew.
                place.began = None;
            }
            earliest = earliest.min(wanted.start);
        }
        if earliest < from {
            tracing::warn!(
                "no recording is known to have the ticks after {earliest}, so this begins there"
            );
        }
        self.refetched.retain(|(region, until)| self.tracks[region].reached() < Some(*until));
        self.from = None;
        self.place_file.save()?;
        Vec::from_iter(self.tracks.keys().copied()).into_iter().try_for_each(|it| self.request(it))
    }

    /// Until it has begun, its tracks may stand beyond ticks that it owes.
    fn may_go_back(&self) -> bool {
        let mut holes = self.place_file.place.holes.iter();
        self.from.is_some()
            && self.naming.is_some()
            && holes.any(|it| self.tracks.contains_key(&it.0))
    }

    /// How many of the folder's gaps it has gone back for and passed. One that is still there is marked anew.
    pub fn gaps_passed(&self) -> usize {
        let has_passed = |it: &&(RegionId, Tick)| self.tracks[&it.0].reached() >= Some(it.1);
        self.refetched.iter().filter(|it| self.from.is_none() && has_passed(it)).count()
    }

    /// The first and the last tick that all of our regions have.
    pub fn ticks(&self) -> Option<Span> {
        shared_ticks(&self.tracks)
    }

    /// The last tick that any of them has.
    fn last_tick(&self) -> Option<Tick> {
        self.tracks.values().filter_map(|it| Some(it.ticks?.end)).max()
    }

    pub fn has_reached_its_end(&self) -> bool {
        let has_it = |track: &Track| track.ticks.is_some_and(|it| it.end >= self.until);
        match self.is_end_archived() {
            _ if self.may_go_back() => false,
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
        if !self.is_leaving {
            self.mind_writer(moment)?;
        } else if self.writer.is_full() {
            self.write_out()?;
        }
        let key_before = self.endpoint.key();
        let news = self.lanes.turn((&mut self.session, &mut self.endpoint), now().steady + GLANCE);
        if let (Party::Agency(agency), true) =
            (self.endpoint.me(), self.endpoint.key() != key_before)
            && let Some(key) = (self.key_finder)(self.session.world(), agency)
        {
            self.naming.iter_mut().for_each(|it| it.add_key(key.clone()));
            self.writer.sign_as(agency, key);
        }
        // A service gets its key only at a start, so it must stop in order to get the new one.
        if self.session.world().edition().former_holder(&self.endpoint.key()).is_none() {
            self.key_held = moment;
        } else if moment >= self.key_held + self.patience {
            self.failure.get_or_insert(Error::KeyRetired.into());
        }
        self.mind_name()?;
        self.begin()?;
        self.date_pause(moment);
        news.into_iter().try_for_each(|(lane, news)| self.on_news(lane, news))?;
        self.move_horizon(moment);
        let seeking = self.tracks.values().filter(|it| it.is_seeking()).count();
        while let Some((region, tick)) = self.checkpoints.pop(seeking) {
            let (lane, session) = self.lanes.reader_of(region, &mut self.session);
            let ticket = session.checkpoint(now(), region, tick, LATER_CHECKPOINT_TIME)?;
            self.downloads.insert((lane, ticket), (region, tick));
        }
        Ok(())
    }

    fn move_horizon(&mut self, moment: Moment) {
        let due = self.session.time(now()).tick;
        let places = || self.tracks.values().filter_map(|it| Some((it, it.reached()?)));
        let Some(furthest) = places().map(|(_, place)| place).max() else { return };
        let running = places().filter(|(track, _)| track.is_fed(moment, self.horizon));
        let slowest = running.map(|(_, place)| place).min().unwrap_or(furthest);
        let speed = (self.session.schedule().speed_at(slowest).as_f64() as u32).max(1);
        let lead = LEAD_SECONDS * self.session.world().tick_hz() * speed;
        let is_strained = self.session.is_strained() || self.lanes.is_any_strained();
        // If one begins after `--until`, all go on until they have a tick in common.
        let starts = places().map(|(track, place)| track.ticks.map_or(place, |it| it.start).next());
        let end = starts.fold(self.until, Tick::max);
        let horizon =
            horizon::next(self.horizon, Field { slowest, furthest }, is_strained, (due, lead));
        if horizon.min(end) > self.horizon {
            self.horizon = horizon.min(end);
            for ((_, ticket), region) in &self.requests {
                self.lanes
                    .reader_of(*region, &mut self.session)
                    .1
                    .read_until(*ticket, self.horizon);
            }
        }
    }

    fn mind_name(&mut self) -> Result<()> {
        let Some(naming) = &mut self.naming else { return Ok(()) };
        if !self.is_over
            && let Err(why) = naming.seek(&mut self.session, self.until)
        {
            self.failure.get_or_insert(why);
        }
        match naming.name().filter(|it| self.place_file.place.name.as_deref() != Some(it)) {
            Some(name) => {
                self.place_file.place.name = Some(name.into());
                self.place_file.save()
            }
            None => Ok(()),
        }
    }

    /// What may be claimed once all that has come is on the disk.
    fn standing(&mut self) -> Standing {
        Standing {
            tracks: self.tracks.clone(),
            awaited: self.checkpoints.awaited().collect(),
            lacking: self.checkpoints.lacking(),
            at: now().steady,
            due: self.session.time(now()).tick,
        }
    }

    /// Has the next batch written when it is due. It waits for the disk only if that batch is full.
    fn mind_writer(&mut self, moment: Moment) -> Result<()> {
        if self.may_go_back() || (self.writer.is_busy() && !self.writer.is_full()) {
            return Ok(());
        }
        self.await_sync()?;
        if moment >= self.next_sync || self.writer.is_full() {
            self.next_sync = moment + SYNC_EVERY;
            if moment >= self.next_save {
                self.note_renewal();
            }
            self.begin_sync()?;
            self.warn_of_silence(moment);
        }
        Ok(())
    }

    fn begin_sync(&mut self) -> Result<()> {
        let standing = self.standing();
        self.writer.begin_sync(standing)
    }

    /// Returns once all that has come is on the disk.
    fn sync(&mut self) -> Result<()> {
        self.await_sync()?;
        self.begin_sync()?;
        self.await_sync()
    }

    /// Tells the council how far the last batch goes, once that is on the disk.
    fn await_sync(&mut self) -> Result<()> {
        let Some(synced) = self.writer.wait()? else { return Ok(()) };
        let Standing { tracks, awaited, at, due, .. } = &synced;
        let saved = &self.place_file.place.ticks;
        let has_begun =
            tracks.iter().any(|(it, track)| track.place().is_some() && !saved.contains_key(it));
        // Our own receipt may hide that we have joined on, so that is saved first.
        let was_unjoined = self.unjoined(tracks).count();
        self.see_what_is_recorded(*due);
        if *at >= self.next_save || has_begun || self.unjoined(tracks).count() < was_unjoined {
            self.save_place(&synced)?;
            self.warn_of_skipped_ticks(tracks);
        }
        let (place, may_sign) = (&self.place_file.place, !self.may_go_back());
        let progress = |recorders: &Recorders, slack| {
            let joined = |region, end| {
                let start = place.start(region, &tracks[&region]);
                recorders.joined(region, (start, end), place.seen(region))
            };
            receipt::progress(tracks, awaited.iter().copied(), (*at, *due), slack, joined)
        };
        if let Some(naming) = self.naming.as_ref().filter(|_| may_sign) {
            naming.confirm(&mut self.session, progress);
        }

        let (due, world) = (self.session.time(now()).tick, self.session.world());
        let saved = tracks.values().map(|track| track.ticks.map(|it| it.end)).min();
        let saved = saved.flatten().unwrap_or(world.first_tick());
        self.metrics.tick.set(saved.0.into());
        self.metrics.lag_seconds.set(f64::from(due.since(saved)) / f64::from(world.tick_hz()));
        self.metrics.syncs.inc();
        Ok(())
    }

    fn see_what_is_recorded(&mut self, due: Tick) {
        let Some(naming) = &self.naming else { return };
        for region in self.tracks.keys() {
            if let Some(owed) = naming.owed_after(&self.session, *region, (due, self.until)) {
                self.place_file.place.see(*region, owed);
            }
        }
    }

    /// How far each region is recorded in which we began later than that.
    fn unjoined(&self, tracks: &BTreeMap<RegionId, Track>) -> impl Iterator<Item = Option<Tick>> {
        let place = &self.place_file.place;
        let late = tracks.iter().filter(|(it, track)| place.seen(**it) < place.start(**it, track));
        late.map(|(region, _)| place.seen.get(region).copied())
    }

    /// It can have begun too late only while it had no name.
    fn warn_of_skipped_ticks(&self, tracks: &BTreeMap<RegionId, Track>) {
        if let Some(owed) = self.unjoined(tracks).flatten().min().filter(|_| self.naming.is_some())
        {
            tracing::warn!(
                "this recording began later than tick {owed}, where the named ones end. It signs for nothing \
                 more until one of those has the ticks between, so run that, or name a recorder in a new folder"
            );
        }
    }

    /// The council's newest entry proves to a reader that no earlier change of the clock was left out.
    fn note_renewal(&mut self) {
        let newest = self.session.clock().certified.clone();
        if let Some(certified) = newest.filter(|it| it.entry.settled() > self.dated) {
            self.dated = certified.entry.settled();
            self.writer.append(Entry::Clock(certified));
        }
    }

    /// A paused world is often switched off along with us, and the council can then no longer be asked to
    /// prove the times of the last ticks.
    fn date_pause(&mut self, moment: Moment) {
        if moment < self.next_hurry || self.session.time(now()).phase.is_running() {
            return;
        }
        self.next_hurry = moment + HURRY_EVERY;
        self.note_renewal();
        if Some(self.dated) < self.last_tick() {
            self.session.hurry_council(now());
        }
    }

    /// Call it only with a standing that has been synced.
    fn save_place(&mut self, Standing { tracks, lacking, .. }: &Standing) -> Result<()> {
        let place = &mut self.place_file.place;
        place.began = place.began.or(shared_ticks(tracks).map(|it| it.start));
        place.ticks.extend(tracks.iter().filter_map(|(region, it)| Some((*region, it.place()?))));
        place.lacking.clone_from(lacking);
        self.next_save = now().steady + SAVE_PLACE_EVERY;
        self.place_file.save()
    }

    /// Nobody will go on with the recording, so it needs no name.
    pub fn end_for_good(&mut self) {
        self.is_over = true;
    }

    pub fn is_over(&self) -> bool {
        self.is_over || self.failure.is_some()
    }

    /// Tells the council where we stop, and asks once more for what the servers have proven.
    pub fn take_leave(&mut self, stopping: &AtomicBool) -> Result<()> {
        self.sync()?;
        self.is_leaving = true;
        for ((_, ticket), region) in &self.requests {
            self.lanes.reader_of(*region, &mut self.session).1.unsubscribe(*ticket);
        }
        if self.is_over {
            self.await_checkpoints(stopping)?;
            // One that we asked for at once may not have been written yet.
            if self.session.reach_council(now()).is_ok() {
                self.checkpoints.retry_failed();
                self.await_checkpoints(stopping)?;
            }
            self.write_out()?;
            self.give_up_name(stopping)?;
        }
        self.await_entry()?;
        self.survey()?;
        while self.surveys_open > 0 {
            self.turn()?;
        }
        self.note_renewal();
        Ok(())
    }

    /// Syncs what has come since the last receipt, and signs for no more.
    fn write_out(&mut self) -> Result<Standing> {
        self.begin_sync()?;
        Ok(self.writer.wait()?.expect("a sync has just begun"))
    }

    fn give_up_name(&mut self, stopping: &AtomicBool) -> Result<()> {
        let deadline = now().steady + self.patience;
        while self.naming.as_ref().is_some_and(|it| !it.is_over()) {
            if now().steady > deadline || stopping.load(Ordering::Relaxed) {
                tracing::warn!(
                    "the control plane may not know that the recording is over: if `baton recorders` lists it, drop it"
                );
                break;
            }
            let place = |region| self.tracks.get(&region)?.place();
            self.naming.iter_mut().for_each(|it| it.give_up(&mut self.session, place));
            self.turn()?;
        }
        Ok(())
    }

    /// Only an entry that was made after our last tick proves its time. It is not waited for while the
    /// council is out of reach.
    fn await_entry(&mut self) -> Result<()> {
        let (deadline, world) = (now().steady + self.patience, self.session.world().clone());
        let last = self.last_tick();
        let is_awaited = |it: &Self| {
            Some(it.session.clock().entry(&world).settled()) < last
                || it.naming.as_ref().is_some_and(Naming::is_waiting)
        };
        while is_awaited(self)
            && self.failure.is_none()
            && now().steady < deadline
            && self.session.reach_council(now()).is_ok()
        {
            self.session.hurry_council(now());
            self.turn()?;
        }
        Ok(())
    }

    /// Blocks come faster than checkpoints to a recorder that catches up.
    fn await_checkpoints(&mut self, stopping: &AtomicBool) -> Result<()> {
        while !self.checkpoints.is_empty() && !stopping.load(Ordering::Relaxed) {
            self.turn()?;
        }
        Ok(())
    }

    /// Call it after [`Self::take_leave`].
    pub fn finish(mut self) -> Result<Place> {
        let synced = self.write_out()?;
        self.save_place(&synced)?;
        self.writer.finish()?;
        self.failure.map_or(Ok(self.place_file.place), Err).context("the recording ends here")
    }

    fn on_news(&mut self, lane: Option<usize>, news: News) -> Result<()> {
        match news {
            News::Checkpoint(ticket, _) | News::Block(ticket, _) | News::Failed(ticket, _)
                if self.is_leaving && self.requests.contains_key(&(lane, ticket)) => {}
            News::Checkpoint(ticket, checkpoint) => {
                self.on_checkpoint((lane, ticket), &checkpoint)?
            }
            News::Block(_, block) => self.on_block(&block),
            News::Failed(ticket, error) => self.on_failure((lane, ticket), error)?,
            News::Status(_, reports) => {
                self.surveys_open -= 1;
                self.note_offers(&reports);
                let reports = reports.into_iter().filter_map(|(_, report)| report);
                let convictions = reports.flat_map(|report| report.convictions);
                convictions.for_each(|proven| self.on_evidence(proven.evidence, proven.servers));
            }
            News::Schedule(entry) => self.writer.append(Entry::Clock(entry)),
            News::Fork(evidence) => {
                match evidence.verify(&mut Verifier::new(self.session.world().clone())) {
                    Err(ProofError::Retired) => {}
                    servers => self.on_evidence(evidence, servers?),
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn track(&mut self, region: RegionId) -> &mut Track {
        self.tracks.get_mut(&region).expect("we hear only of the regions that we ask for")
    }

    /// Asks for what the region's track needs next.
    fn request(&mut self, region: RegionId) -> Result<()> {
        let track = &self.tracks[&region];
        let (lane, session) = self.lanes.reader_of(region, &mut self.session);
        let ticket = match track.stage {
            Stage::Seeking => session.checkpoint(now(), region, track.at_most, CHECKPOINT_TIME),
            Stage::Rescuing { .. } => {
                session.checkpoint_from_any_server(now(), region, track.at_most, RESCUE_TIME)
            }
            Stage::Archived => return Ok(()),
            _ => session.subscribe(region, track.reached().map(Tick::next)),
        };
        let ticket = ticket?;
        session.read_until(ticket, self.horizon);
        self.requests.insert((lane, ticket), region);
        Ok(())
    }

    fn on_checkpoint(&mut self, ticket: LaneTicket, checkpoint: &VerifiedCheckpoint) -> Result<()> {
        let (region, tick) = (checkpoint.region, checkpoint.id().tick);
        let bytes = checkpoint.bytes().to_vec().into();
        let entry = match checkpoint.proof().filter(|_| checkpoint.id().height > Height(0)) {
            Some(proof) => Entry::Checkpoint { proof: proof.clone(), bytes },
            None => Entry::Genesis { region, bytes },
        };
        if let Some(asked) = self.downloads.remove(&ticket) {
            let download = if asked.1 == tick { Download::Came } else { Download::NotKept };
            self.checkpoints.on_done(asked, download);
            self.metrics.checkpoints.inc();
            self.writer.append(entry);
            return Ok(());
        }
        self.requests.remove(&ticket);
        self.track(region).on_checkpoint(tick, entry);
        self.request(region)
    }

    fn on_block(&mut self, block: &VerifiedBlock) {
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
            self.writer.append(entry);
        }
        let minute_ticks = minute_ticks(self.session.world());
        if self.track(region).wants(checkpoint, minute_ticks) {
            self.checkpoints.push(region, checkpoint.tick, minute_ticks);
        }
    }

    fn on_failure(&mut self, ticket: LaneTicket, error: Error) -> Result<()> {
        let Some(region) = self.requests.remove(&ticket) else {
            let download = match error {
                Error::Trimmed { .. } => Download::NotKept,
                _ => Download::Unanswered,
            };
            if let Some(asked) = self.downloads.remove(&ticket) {
                self.checkpoints.on_done(asked, download);
            }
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
            Error::Trimmed { oldest, .. } => {
                let due = self.session.time(now()).tick;
                self.see_what_is_recorded(due);
                let owed = self.naming.as_ref().map(|_| self.place_file.place.seen(region));
                self.track(region).on_trimmed(oldest, stride, owed);
            }
            error => {
                self.failure.get_or_insert(error.into());
                return Ok(());
            }
        }
        self.request(region)
    }

    /// Asks our regions' servers, and the council's, which are shown the proofs from all other regions.
    fn survey(&mut self) -> Result<()> {
        let edition = self.session.world().edition();
        let rosters =
            self.tracks.keys().flat_map(|it| [edition.group(*it), edition.former_group(*it)]);
        let ours = BTreeSet::from_iter(rosters.chain([edition.council().servers()]).flatten());
        let servers = Vec::from_iter(edition.active_servers().filter(|it| ours.contains(it)));
        self.session.status(now(), &servers, SURVEY_TIME)?;
        self.surveys_open += 1;
        self.next_survey = now().steady + SURVEY_EVERY;
        Ok(())
    }

    fn note_offers(&mut self, reports: &[(ServerId, Option<Report>)]) {
        let world = self.session.world();
        for group in GroupReport::all(world, reports) {
            if let Some((track, it)) = self.tracks.get_mut(&group.region).zip(group.progress(world))
            {
                track.on_offer(it.tick, now().steady);
            }
        }
    }

    fn on_evidence(&mut self, evidence: Evidence, servers: Vec<ServerId>) {
        if self.offences.insert((evidence.region(), evidence.name(), servers)) {
            self.writer.append(Entry::Evidence(evidence));
        }
    }

    fn warn_of_silence(&mut self, moment: Moment) {
        let (mut silent, due) = (Vec::new(), self.session.time(now()).tick);
        for (region, track) in &mut self.tracks {
            // A region that has every tick that is due is paused, and not silent.
            if track.reached() >= Some(due.min(self.horizon)) || track.is_archived() {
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

fn shared_ticks(tracks: &BTreeMap<RegionId, Track>) -> Option<Span> {
    let share = |shared: Span, track: &Track| Some(shared.shared_with(track.ticks?));
    tracks.values().try_fold(Span::ALL, share).filter(|shared| shared.ticks() > 0)
}

fn minute_ticks(world: &World) -> u32 {
    60 * world.tick_hz()
}
