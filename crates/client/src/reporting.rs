//! Getting the newest position of each key into the world, with one entity for each key.
//!
//! Each key has a [`track`], which keeps what has been said of it ([`wishes`]) and has one row under way at
//! a time. Just before each send, the rows that wait for a region become bulletins ([`drafting`]). The
//! commander dates, paces and repeats those like any command. So a backlog waits here, where newer
//! reports take the place of older ones.

mod batches;
mod census;
mod drafting;
mod edges;
mod errand;
mod parking;
mod rebounds;
mod retirements;
mod searches;
mod shortages;
mod statement;
mod stragglers;
mod sweeps;
mod tolerance;
mod track;
mod tracks;
mod tuning;
mod visits;
mod wishes;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use batches::{Batches, Ending, RowId};
use baton_protocol::{
    AgencyId, Bulletin, Checkpoint, CommandId, EntityId, Moment, Notice, Now, Order, Outcome,
    RegionId, Rejection, RowReply, Schedule, Tick, World, WriterId,
};
use drafting::{Dates, SentRow};
use errand::Errand;
use parking::Follower;
use retirements::Retirements;
use searches::Searches;
use shortages::Shortages;
pub use statement::{KeyHolder, KeyRow, RowFailure, Statement, Tally, Terms};
use stragglers::Stragglers;
use sweeps::Sweeps;
use track::{Activity, Next, Occasion, Standing};
use tracks::{KEY_BYTES, Lane, Tracks};
use tuning::{
    BULLETIN_PATIENCE, CERTIFIED_LAG_TICKS, IDLE_REVIEWS_MAX, REVIEW, ROWS_MAX,
    STALL_SEARCH_REVIEWS,
};
use visits::Visits;
use wishes::Wish;

use crate::{
    Caller, Error, Failure, Fate, Heard, News, Options, Receipt, Ticket, Time,
    commands::{Commander, Guarding},
    fetch::Fetches,
    locate::{Lead, Locator},
    tuning::UNCERTAINTY_MAX,
    update::Updates,
};

/// Whose rows a bulletin holds.
enum Cargo {
    Tracks(Vec<SentRow>),
    /// That of the census which this many came before.
    Census(u64),
}

impl Cargo {
    fn rows(&self) -> &[SentRow] {
        if let Self::Tracks(rows) = self { rows } else { &[] }
    }

    /// The callers' rows for which it would create an entity.
    fn creations(&self) -> impl Iterator<Item = RowId> {
        self.rows()
            .iter()
            .filter(|it| matches!(it.errand, Errand::Creation(_)))
            .filter_map(|it| it.lead)
    }
}

/// A bulletin that the commander has.
struct Flight {
    region: RegionId,
    cargo: Cargo,
    dates: Dates,
    /// When it was made, or was last seen to wait only for its turn or its entry.
    since: Moment,
    is_visit: bool,
}

/// A bulletin's answer, with the replies to its rows.
struct Answer {
    id: CommandId,
    tick: Tick,
    replies: Vec<(u32, RowReply)>,
}

/// What a bulletin needs in order to leave.
pub(crate) struct Dispatch<'a> {
    pub now: Now,
    pub time: Time,
    pub is_running: bool,
    /// Whether frames wait to be read. Every region may then look stalled.
    pub is_behind: bool,
    /// Whether they may have waited for several ticks.
    pub is_late: bool,
    pub schedule: &'a Arc<Schedule>,
    pub commander: &'a mut Commander,
    pub updates: &'a mut Updates,
}

pub(crate) struct Reporter {
    world: Arc<World>,
    /// The one by which the rows that wait were dated.
    schedule: Arc<Schedule>,
    tracks: Tracks,
    batches: Batches,
    searches: Searches,
    sweeps: Sweeps,
    visits: Visits,
    stragglers: Stragglers,
    shortages: Shortages,
    retirements: Retirements,
    flights: BTreeMap<CommandId, Flight>,
    next_review: Moment,
    /// For how many reviews each region that has stalled has been so.
    stalls: BTreeMap<RegionId, u32>,
    /// The [progress](Commander::progress) of each lane's bulletins, as of the last review.
    progress: BTreeMap<Lane, Tick>,
    /// It is after the tick of each row that was given up too late to be taken back, but for those dated
    /// ahead. Of two rows from one tick the first wins, so a later row must not be given the same.
    pub earliest_date: Tick,
}

impl Reporter {
    pub fn new(world: Arc<World>, options: &Options) -> Self {
        Self {
            schedule: world.first_schedule().clone(),
            visits: Visits::new(&world, options),
            world,
            tracks: Tracks::default(),
            batches: Batches::default(),
            searches: Searches::default(),
            retirements: Retirements::default(),
            sweeps: Sweeps::default(),
            stragglers: Stragglers::default(),
            shortages: Shortages::default(),
            flights: BTreeMap::new(),
            next_review: Moment(0),
            stalls: BTreeMap::new(),
            progress: BTreeMap::new(),
            earliest_date: Tick(0),
        }
    }

    /// See [`Session::report`](crate::Session::report).
    pub fn add(
        &mut self,
        (batch, rows): (Ticket, Vec<KeyRow>),
        (agency, terms): (AgencyId, Terms),
        (steady, time): (Moment, Time),
        (schedule, commander): (&Arc<Schedule>, &mut Commander),
    ) -> Result<(), Error> {
        self.follow(time, schedule, commander);
        let now = time.tick;
        let Self { world, tracks, batches, .. } = self;
        if batches.open_rows() + rows.len() > ROWS_MAX {
            return Err(Error::Backlog);
        }
        batches.open(batch, rows.len(), steady, &terms);
        self.retirements.last_batch = batch;
        // The last tick before a pause or an outage is still "now" as the clock starts again.
        let first = terms.called.next();
        let is_resuming = terms.are_undated && schedule.resumes_with(first);
        let is_given_up = given_up(&terms.schedule, schedule, time);
        for (row, KeyRow { key, mut statement }) in rows.into_iter().enumerate() {
            let row = RowId { batch, row };
            // The clock has gone back since the call, so this tick has been given up.
            if statement.rank().is_some_and(|it| it.tick <= terms.called && is_given_up(it.tick)) {
                batches.end(row, Ending::Failed(RowFailure::Unknown));
                continue;
            }
            if let Err(why) = statement.check(world, now, terms.are_undated) {
                batches.end(row, Ending::Failed(why));
                continue;
            }
            if let Statement::Spawn(_) = statement {
                self.stragglers.add(row, agency);
            }
            if is_resuming {
                statement.postpone(first, world);
            }
            let slot = tracks.of_key(agency, key);
            let wish = Wish::new(statement, row, &terms);
            tracks.change(slot, world, |track| {
                // A row that nobody waits for must not lead this one's turn.
                if track.wishes.lead().is_some_and(|it| !batches.is_open(it.row)) {
                    track.wishes.prune(now, batches, world);
                }
                track.hear(wish, batches)
            });
        }
        Ok(())
    }

    /// Gives up the rows from time that has been given up, in an outage or in a pause that we missed.
    /// Their ticks come round again, and they would then undo the rows from after the resume.
    fn follow(&mut self, time: Time, schedule: &Arc<Schedule>, commander: &mut Commander) {
        if Arc::ptr_eq(&self.schedule, schedule) {
            return;
        }
        let old = std::mem::replace(&mut self.schedule, schedule.clone());
        let is_given_up = given_up(&old, schedule, time);
        for (id, _) in self.flights.iter().filter(|(_, it)| is_given_up(it.dates.certified)) {
            commander.withdraw(*id);
        }
        let Self { world, tracks, batches, .. } = self;
        for slot in tracks.slots() {
            tracks.change(slot, world, |track| track.give_up(is_given_up, time.tick, batches));
        }
    }

    /// The batch ends at the next [`Self::conclude`].
    pub fn abandon(&mut self, batch: Ticket) {
        self.batches.cut_short(batch);
    }

    /// Bulletins that have been made keep their last ticks, and are made anew if they expire.
    pub fn prolong(&mut self, batch: Ticket, last: Tick) {
        self.batches.prolong(batch, last);
    }

    pub fn hear(&mut self, batch: Ticket, caller: (WriterId, Heard)) {
        let Self { world, tracks, batches, .. } = self;
        for ((agency, key), _) in batches.hear(batch, caller) {
            let slot = tracks.of_key(agency, key);
            tracks.change(slot, world, |track| track.unpark(batches, false));
        }
    }

    /// A remote caller has issued a command that moves or ends this entity.
    pub fn on_move(&mut self, command: CommandId, id: EntityId, writer: WriterId) {
        let track = self.tracks.of_id(id).and_then(|slot| self.tracks.get(slot));
        if let Some(track) =
            track.filter(|it| it.wishes.lead().is_some() || it.parking.has_wishes())
        {
            track.parking.followers.push(Follower {
                command,
                writer,
                after: self.retirements.last_batch,
            });
        }
    }

    /// The caller has issued a command to retire this entity.
    pub fn on_retirement(&mut self, command: (CommandId, Caller), id: EntityId, now: Tick) {
        self.retirements.add(command, id, now);
    }

    /// The caller no longer waits for a command for this entity.
    pub fn on_abandoned(&mut self, command: CommandId, id: EntityId) {
        self.retirements.on_abandoned(command, id);
    }

    /// By when handoffs should have taken the entity to where this client last reported it.
    pub fn arrives_by(&mut self, id: EntityId) -> Tick {
        self.tracks
            .of_id(id)
            .and_then(|slot| self.tracks.get(slot))
            .map_or(Tick(0), |it| it.arrives_by)
    }

    /// Takes any block that the session has verified, in whatever order they come.
    pub fn on_block(&mut self, block: &Receipt, commander: &Commander) {
        if self.is_idle() {
            return;
        }
        self.searches.census.iter_mut().for_each(|it| it.on_block(&block.commit().header));
        let mut open = None::<Answer>;
        block.each_notice(|tick, notice| {
            if let Notice::Replied { row, reply } = notice {
                return open.iter_mut().for_each(|answer| answer.replies.push((row, reply)));
            }
            open.take().into_iter().for_each(|answer| self.on_answer(answer, block, commander));
            let Self { world, tracks, batches, searches, flights, retirements, .. } = self;
            match notice {
                Notice::Answered { command: id, outcome: Outcome::Applied(None) } => {
                    open =
                        flights.contains_key(&id).then(|| Answer { id, tick, replies: Vec::new() });
                }
                Notice::Answered { command, outcome: Outcome::Applied(Some(id)) } => {
                    let has_retired = retirements.on_applied(command, id, tick, block);
                    let Some(slot) = tracks.of_id(id) else { return };
                    if has_retired {
                        tracks.change(slot, world, |track| track.wake());
                    }
                    if tracks.get(slot).is_some_and(|it| !it.parking.is_empty()) {
                        tracks.change(slot, world, |track| {
                            track.parking.on_applied(command, batches);
                            track.unpark(batches, false);
                        });
                    }
                }
                Notice::HadKey { id, key } => retirements.on_key(id, key),
                Notice::Released { id, to } if world.has_region(to) => {
                    searches.on_sighting(id, (block.region(), Some(to), tick), tracks, world)
                }
                Notice::Here(id) => {
                    searches.on_sighting(id, (block.region(), None, tick), tracks, world)
                }
                _ => {}
            }
        });
        open.into_iter().for_each(|answer| self.on_answer(answer, block, commander));
    }

    fn on_answer(&mut self, answer: Answer, block: &Receipt, commander: &Commander) {
        match self.flights.remove(&answer.id).map(|flight| flight.cargo) {
            Some(Cargo::Tracks(rows)) => self.on_replies(&rows, answer, block, commander),
            Some(Cargo::Census(number)) if number == self.searches.censuses => {
                self.on_count(answer, block)
            }
            _ => {}
        }
    }

    fn on_replies(
        &mut self,
        rows: &[SentRow],
        Answer { id, tick, replies }: Answer,
        block: &Receipt,
        commander: &Commander,
    ) {
        let is_wide = self.visits.are_needed(&self.world);
        let Self { world, tracks, batches, searches, retirements, sweeps, .. } = self;
        let on =
            &mut Occasion { tick, is_wide, block, world, retirements, commander, batches, sweeps };
        let mut replies = replies.into_iter().peekable();
        for (row, &SentRow { slot, lead, errand }) in (0..).zip(rows) {
            let reply = replies.next_if(|(of, _)| *of == row).map(|(_, reply)| reply);
            if let (Errand::Creation(id), Some(RowReply::Created)) = (errand, reply) {
                self.stragglers.note(
                    lead,
                    Fate::Answered { result: Ok(Some(id)), region: block.region(), tick },
                );
            }
            tracks.change(slot, world, |track| {
                if track.agency == id.agency && errand.can_act() {
                    track
                        .wishes
                        .on_ended(id.number, reply.is_some_and(|it| errand.is_voided_by(it)));
                }
                if (track.agency, track.activity) != (id.agency, Activity::Sent(id.number)) {
                    let gets_on = track.on_unawaited((id.number, lead), errand, reply, on);
                    track.has_got_on = track.has_got_on.max(gets_on);
                    return;
                }
                track.activity = Activity::Idle;
                if matches!(errand, Errand::Creation(_))
                    && reply == Some(RowReply::Rejected(Rejection::OverQuota))
                {
                    self.shortages.note(track, world);
                }
                let next = match reply {
                    None if errand == Errand::Renewal => track.on_renewed(on.batches),
                    Some(reply) => track.on_reply(reply, on),
                    None => track.on_applied(on),
                };
                track.has_got_on = track.has_got_on.max(Some(next.gets_on()));
                match next {
                    Next::GoOn | Next::TryAgain => {}
                    Next::Seek => searches.begin(track),
                    Next::WaitItsTurn | Next::Rest => track.activity = Activity::Resting,
                }
            });
        }
    }

    fn on_count(&mut self, Answer { tick, replies, .. }: Answer, block: &Receipt) {
        let Some(census) = &mut self.searches.census else { return };
        census.on_answer(&block.commit().header, tick, &self.world);
        let found =
            census.ids.iter().zip(replies).filter(|(_, (_, reply))| *reply != RowReply::NotHere);
        for id in Vec::from_iter(found.map(|(id, _)| *id)) {
            self.searches.on_sighting(
                id,
                (block.region(), None, tick),
                &mut self.tracks,
                &self.world,
            );
        }
    }

    pub fn on_lead(&mut self, id: EntityId, lead: Lead) {
        let Some(slot) = self.tracks.of_id(id) else { return };
        self.tracks.change(slot, &self.world, |track| {
            if track.activity == Activity::Seeking {
                self.searches.on_lead(id, lead, track);
            }
        });
    }

    /// What a sweep has ordered, if it could be had.
    pub fn on_checkpoint(&mut self, home: (AgencyId, RegionId), checkpoint: Option<Checkpoint>) {
        self.sweeps.on_checkpoint(home, checkpoint, &mut self.tracks, &self.world);
    }

    /// Call it just before the commander's step, which sends the bulletins that this makes.
    pub fn step(&mut self, mut out: Dispatch, locator: &mut Locator, fetches: &mut Fetches) {
        self.follow(out.time, out.schedule, out.commander);
        if out.time.is_confirmed() && self.batches.expire(out.time.tick) {
            self.conclude(out.now, out.commander, out.updates);
        }
        if !self.is_idle() && out.now.steady >= self.next_review {
            self.next_review = out.now.steady + REVIEW;
            self.retirements
                .review((self.batches.oldest(), out.time.tick), |id| out.commander.progress(id));
            self.sweeps.review(out.now.steady, &self.tracks, fetches, &self.world);
            let mut served = self.review_flights(&mut out);
            served.append(&mut self.visits.take_advanced());
            self.review_tracks(&served, &mut out);
            let creating = self.flights.values().flat_map(|it| it.cargo.creations()).collect();
            self.stragglers.take_settled(creating).for_each(|news| out.updates.push(out.now, news));
        }
        self.searches.step(out.now.steady, &mut self.tracks, locator, &self.world);
        if !out.time.is_confirmed() || (out.is_running && !out.commander.is_sending(out.now)) {
            return;
        }
        for (lane, is_visit) in self.open_lanes(&out) {
            let Self { world, tracks, batches, .. } = self;
            let rows = drafting::take_rows(lane, (tracks, batches), &mut out, world);
            for draft in drafting::draft(rows, out.time.tick) {
                let bulletin = (draft.bulletin, draft.dates, is_visit);
                self.send(lane, bulletin, Cargo::Tracks(draft.rows), &mut out);
            }
        }
        while let Some(census) = &mut self.searches.census
            && let Some(region) = census.unasked.pop()
        {
            let dates = Dates { not_before: census.cut.next(), ..Dates::default() };
            let (lane, question) = ((census.agency, region), (census.question(), dates, false));
            self.send(lane, question, Cargo::Census(self.searches.censuses), &mut out);
        }
    }

    /// The lanes whose rows may leave now, each with whether that is a [visit](visits).
    fn open_lanes(&mut self, out: &Dispatch) -> Vec<(Lane, bool)> {
        // While the clock stands still, the commander refuses what is new, and so its callers are told.
        if !out.is_running {
            return self.tracks.lanes().map(|(lane, _)| (lane, false)).collect();
        }
        let waiting = self.flights.iter().filter(|(id, it)| {
            // One that waits only for the block of a recent tick is no sign of a backlog.
            let is_recent = out.time.tick.since(it.dates.certified) <= CERTIFIED_LAG_TICKS;
            it.dates.entry <= out.time.tick
                && !out.commander.has_sent(**id)
                && !(is_recent && out.commander.is_held(**id))
        });
        let busy = BTreeSet::from_iter(waiting.map(|(id, flight)| (id.agency, flight.region)));
        let (mut open, mut to_visit) = (Vec::new(), Vec::new());
        let mut room = self.visits.room_to_stay(out.commander.regions_read());
        for (lane, is_afield) in self.tracks.lanes().filter(|(lane, _)| !busy.contains(lane)) {
            if !self.visits.are_needed(&self.world) {
                open.push((lane, false));
            } else if out.commander.is_reading(lane.1) {
                open.push((lane, !is_afield));
            } else if is_afield && room > 0 {
                room -= 1;
                open.push((lane, false));
            } else {
                to_visit.push(lane);
            }
        }
        // A region that has stalled brings no blocks, and must not keep the others waiting.
        let under_way = self.flights.iter().filter(|(id, it)| {
            it.is_visit
                && !out.commander.is_reading(it.region)
                && (out.is_behind || out.commander.stalled_for(out.now, **id).is_none())
        });
        let under_way = under_way.map(|(_, flight)| flight.region).collect();
        let admitted = self.visits.admit(to_visit, &under_way, out.is_late, &self.world);
        open.extend(admitted.into_iter().map(|lane| (lane, true)));
        open
    }

    /// Call it after the commander's step. Hands out the batches that have ended, and says when to step again.
    pub fn conclude(
        &mut self,
        now: Now,
        commander: &mut Commander,
        updates: &mut Updates,
    ) -> Moment {
        for (id, why) in updates.take_diverted() {
            if let Some(flight) = self.flights.remove(&id) {
                self.on_lost(flight.cargo, Some(id), why);
            }
        }
        let mut given_up = BTreeSet::new();
        while let Some((ticket, mut tally)) = self.batches.take_ended(now.steady) {
            let unknown = tally.failures.iter().filter(|(_, why)| *why == RowFailure::Unknown);
            given_up.extend(unknown.map(|&(row, _)| RowId { batch: ticket, row }));
            self.stragglers.on_ended(ticket, &mut tally, |agency| commander.spare_id(agency));
            updates.push(now, News::Reported(ticket, tally));
        }
        for (id, flight) in self.flights.iter().take_while(|_| !given_up.is_empty()) {
            let is_given_up = |it: &&SentRow| it.lead.is_some_and(|row| given_up.contains(&row));
            for row in flight.cargo.rows().iter().filter(is_given_up) {
                row.errand.deed().into_iter().for_each(|deed| commander.abandon_row(deed, *id));
                // Its tick may be given up, and be certified only after the caller's later rows have applied.
                if commander.is_held(*id) {
                    commander.withdraw(*id);
                } else if commander.is_open(*id) {
                    self.earliest_date = self.earliest_date.max(flight.dates.certified.next());
                }
            }
        }
        self.batches.next_end().min(if self.tracks.len() > 0 || !self.stragglers.is_empty() {
            self.next_review
        } else {
            Moment::NEVER
        })
    }

    /// What the keys take that have no row under way.
    pub fn idle_bytes(&self) -> usize {
        self.tracks.len().saturating_sub(self.batches.open_rows()) * KEY_BYTES
    }

    pub fn keep_idle_within(&mut self, bytes: usize) {
        if self.idle_bytes() > bytes {
            // An eighth more go, so that the keys are seldom searched.
            self.tracks.forget_idlest((self.idle_bytes() - bytes / 8 * 7).div_ceil(KEY_BYTES));
        }
    }

    pub fn has_open_rows(&self) -> bool {
        self.batches.open_rows() > 0
    }

    fn is_idle(&self) -> bool {
        self.tracks.len() == 0 && self.retirements.is_empty() && self.stragglers.is_empty()
    }

    fn send(
        &mut self,
        (agency, region): Lane,
        (bulletin, dates, is_visit): (Bulletin, Dates, bool),
        cargo: Cargo,
        out: &mut Dispatch,
    ) {
        let order = Order::Bulletin(region, bulletin.into());
        let id = match out.commander.issue_as(
            (out.now, out.schedule, out.is_running),
            (agency, None),
            (order, dates.not_before..=dates.last),
            dates.guard.map(|it| Guarding::Fixed(it).into()),
        ) {
            Ok(issued) => issued.id,
            Err(_) => return self.on_lost(cargo, None, None),
        };
        if let Cargo::Tracks(rows) = &cargo {
            for SentRow { slot, errand, .. } in rows {
                self.tracks.get(*slot).expect("it was queued").on_sent(id, errand.can_act());
            }
        }
        out.commander.hold(id, dates.certified);
        if is_visit {
            out.commander.make_visit(id);
        }
        out.updates.divert(id);
        self.flights.insert(id, Flight { region, cargo, dates, since: out.now.steady, is_visit });
    }

    /// A bulletin has ended with no replies, or has got no id. Its rows are made anew, unless the clock
    /// stands still. With no failure, its region has rejected it.
    fn on_lost(&mut self, cargo: Cargo, id: Option<CommandId>, failure: Option<Failure>) {
        if let Some(Failure::Unknown(why)) = &failure {
            cargo
                .creations()
                .for_each(|row| self.stragglers.note(Some(row), Fate::Unknown(why.clone())));
        }
        let (rows, id) = match (cargo, id) {
            (Cargo::Tracks(rows), Some(id)) => (rows, id),
            (Cargo::Tracks(_), None) => return,
            (Cargo::Census(number), _) => {
                let is_current = number == self.searches.censuses;
                return self.searches.census.iter_mut().for_each(|it| it.is_void |= is_current);
            }
        };
        let is_void = !matches!(failure, Some(Failure::Unknown(_)));
        let is_standstill = |it: &Failure| {
            matches!(it, Failure::NoEffect(Error::NotRunning(_) | Error::MayBeRunning(_)))
        };
        let is_taken_back =
            matches!(failure, Some(Failure::NoEffect(Error::Backlog | Error::Overtaken(_))));
        let refusal = failure.filter(is_standstill).map(RowFailure::from);
        for SentRow { slot, errand, .. } in rows {
            self.tracks.change(slot, &self.world, |track| {
                if track.agency == id.agency && errand.can_act() {
                    track.wishes.on_ended(id.number, is_void);
                }
                if (track.agency, track.activity) == (id.agency, Activity::Sent(id.number)) {
                    refusal.iter().for_each(|why| track.on_refused(why, &mut self.batches));
                    // With no wish left it has nothing to repeat, and its next need not wait. Nor need
                    // the rows of a bulletin that we have taken back, as for another row's sake.
                    let rests = !is_taken_back && track.destination(&self.world).is_some();
                    track.activity = if rests { Activity::Resting } else { Activity::Idle };
                }
            });
        }
    }

    /// Returns the lanes whose regions have been taking our commands since the last review.
    fn review_flights(&mut self, out: &mut Dispatch) -> BTreeSet<Lane> {
        let (earlier, mut served) = (std::mem::take(&mut self.stalls), BTreeSet::new());
        for (id, Flight { region, since, dates, cargo, .. }) in &mut self.flights {
            let known = self.progress.entry((id.agency, *region)).or_default();
            if let Some(progress) = out.commander.progress(*id).filter(|it| it > known) {
                *known = progress;
                served.insert((id.agency, *region));
            }
            if out.commander.stalled_for(out.now, *id).is_some() {
                self.stalls.insert(*region, earlier.get(region).map_or(0, |reviews| reviews + 1));
            } else if out.is_running && dates.entry > out.time.tick {
                // The wait is of our own choosing. Made anew from newer rows, it might never enter.
                *since = out.now.steady;
                for row in cargo.rows() {
                    self.tracks.get(row.slot).into_iter().for_each(|it| it.has_got_on = Some(true));
                }
            }
            // Made anew, it would lose its place in the line.
            if served.contains(&(id.agency, *region)) && dates.not_before <= out.time.tick {
                *since = out.now.steady;
            }
            if out.now.steady >= *since + BULLETIN_PATIENCE {
                out.commander.withdraw(*id);
                let is_current =
                    matches!(cargo, Cargo::Census(it) if *it == self.searches.censuses);
                self.searches.census.iter_mut().for_each(|it| it.is_void |= is_current);
            }
        }
        if out.is_behind {
            self.stalls = earlier;
        }
        served
    }

    fn review_tracks(&mut self, served: &BTreeSet<Lane>, out: &mut Dispatch) {
        let shortages = std::mem::take(&mut self.shortages);
        let (now, Self { world, tracks, batches, searches, stalls, sweeps, .. }) =
            (out.time.tick, self);
        let idle_max = if tracks.len() > ROWS_MAX { 0 } else { IDLE_REVIEWS_MAX };
        let is_due = |region| stalls.get(&region).is_some_and(|it| it % STALL_SEARCH_REVIEWS == 0);
        for slot in tracks.slots() {
            if tracks.get(slot).is_some_and(|it| !it.parking.is_empty()) {
                tracks.change(slot, world, |track| {
                    track.parking.followers.retain(|it| out.commander.is_open(it.command));
                    track.unpark(batches, false);
                });
            }
            let Some(track) = tracks.get(slot) else { continue };
            if track.activity == Activity::Idle && track.parking.is_empty() {
                track.idle_reviews += 1;
                let is_stale = track.idle_reviews > idle_max
                    || (track.id().is_none() && track.removed_until <= now);
                if is_stale {
                    tracks.forget(slot);
                }
                continue;
            }
            tracks.change(slot, world, |track| {
                tracing::trace!(key = ?track.key, ?track.standing, ?track.activity, %now, "a key waits");
                track.wishes.prune(now, batches, world);
                if shortages.rule_out(track, world) {
                    track.on_rejection(Rejection::OverQuota, batches);
                }
                let is_under_way =
                    matches!(track.activity, Activity::Queued(_) | Activity::Sent(_));
                let region = track.destination(world).filter(|_| is_under_way);
                let waits_its_turn = region.is_some_and(|it| served.contains(&(track.agency, it)));
                let awaits_room = matches!(track.standing, Standing::Reserved(_))
                    && sweeps.is_on((track.agency, track.home(world)));
                if track.has_got_on.take().unwrap_or(waits_its_turn) || awaits_room {
                    track.wishes.rows().for_each(|row| batches.on_progress(row, out.now.steady));
                }
                if !awaits_room {
                    track.wake();
                }
                let region = region.filter(|_| !out.is_behind);
                if region.is_some_and(|it| stalls.contains_key(&it)) {
                    track.bypass_home(world);
                }
                // It may have left before the region stalled.
                if region.is_some_and(is_due) {
                    searches.begin(track);
                }
            });
        }
        tracks.shrink();
    }
}

/// Tells whether a tick may have fallen due by the old schedule, in time that the new one has given up.
fn given_up(old: &Schedule, new: &Schedule, time: Time) -> impl Fn(Tick) -> bool + Copy {
    let latest_us = time.unix_us.saturating_add(UNCERTAINTY_MAX.as_micros() as i64);
    move |tick| {
        let due_us = old.due_us(tick);
        due_us <= latest_us && new.tick_at(due_us) < tick
    }
}
