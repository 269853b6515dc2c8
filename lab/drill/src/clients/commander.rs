//! Offers its share of the commands, on schedule, and times the answers.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use anyhow::Result;
use baton_audit::{CommandCounts, Entry, Fate, Flaw, Intent};
use baton_client::{Answer, Issued, News};
use baton_protocol::{AgencyId, CommandId, Now, Order, RegionId, Schedule, Tick};
use baton_transport::now;
use borsh::{BorshDeserialize, BorshSerialize};
use rustc_hash::FxHashMap;

use super::{
    ThreadContext,
    dealer::Hand,
    delays::Delays,
    station::{GLANCE, Station},
};
use crate::{
    Stage,
    measure::{PackedRows, Sieges, Window},
    report::{Latency, ReportCounts},
    traffic::Offer,
};

/// Commands that fall due within this time of each other are offered together.
const PACE: Duration = Duration::from_millis(1);
/// How many applied commands are kept at hand to be replayed.
const REPLAYABLE_MAX: usize = 256;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    /// Of the commands that were due in the timed part. It leaves `unanswered` at zero.
    counts: CommandCounts,
    /// For each commander, each acknowledged command's agency, due time and end.
    waits: Vec<PackedRows<3>>,
    /// The agency of each command that got no answer, in the warm-up too.
    unanswered: Vec<AgencyId>,
    /// From a command's due time until it was offered.
    pub offer_lags: Delays,
    /// From the due time of the tick that applied it until it was acknowledged.
    pub answer_lags: Delays,
    /// What feeders have sent.
    pub reports: ReportCounts,
}

impl Tally {
    pub(super) fn of_feeder(reports: ReportCounts) -> Self {
        Self { reports, ..Self::default() }
    }

    pub fn add(&mut self, other: Self) {
        let Self { counts, waits, unanswered, offer_lags, answer_lags, reports } = other;
        self.offer_lags.add(offer_lags);
        self.answer_lags.add(answer_lags);
        self.counts += counts;
        self.waits.extend(waits);
        self.unanswered.extend(unanswered);
        self.reports += reports;
    }

    fn note_wait(&mut self, agency: AgencyId, due_us: i64, ended_us: i64) {
        self.waits.resize_with(1, PackedRows::default);
        self.waits[0].push([agency.0.into(), due_us, ended_us]);
    }

    pub fn counts(&self, sieges: &Sieges) -> CommandCounts {
        let unanswered = self.unanswered.iter().filter(|agency| sieges.counts(**agency, None));
        CommandCounts { unanswered: unanswered.count() as u64, ..self.counts }
    }

    pub fn latency(&self, sieges: &Sieges, schedule: &Schedule) -> Latency {
        let wait_us = |[agency, due_us, ended_us]: [i64; 3]| {
            let counts = sieges.counts(AgencyId(agency as u16), Some(ended_us));
            counts.then(|| schedule.wait_us(due_us, ended_us))
        };
        self.waits.iter().flat_map(PackedRows::iter).filter_map(wait_us).collect()
    }
}

struct Pending {
    issued: Issued,
    due_us: i64,
    intent: Intent,
}

struct Commander<'a> {
    context: &'a ThreadContext,
    station: Station,
    timed: Window,
    pending: FxHashMap<CommandId, Pending>,
    replayable: VecDeque<(Issued, Answer)>,
    /// Those that wait while their regions pass to other stewards.
    closures: VecDeque<Offer>,
    tally: Tally,
}

/// The offers that one commander takes: those of every `lanes`th agency, for these regions.
#[derive(Clone)]
pub(super) struct Remit {
    /// In rising order.
    pub homes: Vec<RegionId>,
    pub lane: usize,
    pub lanes: usize,
}

impl Remit {
    pub fn covers(&self, offer: &Offer) -> bool {
        offer.agency.index() % self.lanes == self.lane
            && self.homes.binary_search(&offer.home).is_ok()
    }
}

pub(super) fn run(context: &ThreadContext, remit: Remit, mut hand: Hand) -> Result<Tally> {
    let stage = context.stage();
    let mut commander = Commander {
        context,
        station: briefed_station(stage, &remit)?,
        timed: stage.timed(),
        pending: FxHashMap::default(),
        replayable: VecDeque::new(),
        closures: VecDeque::new(),
        tally: Tally::default(),
    };
    let mut busy = true;
    while context.is_open() {
        let now = now();
        // An offer that a pause has just overtaken waits for the resume.
        let time = commander.station.session.time(now);
        let is_ready = if time.is_confirmed() {
            time.check_running().is_ok()
        } else {
            stage.clock.changes.is_empty()
        };
        let elapsed = stage.clock.world_time(now.unix_us).filter(|_| is_ready);
        while let Some(offer) = elapsed.and_then(|elapsed| hand.take_due(elapsed)) {
            match offer.order {
                Order::Close { .. } => commander.closures.push_back(offer),
                _ if stage.has_left(offer.agency, now.unix_us) => {}
                _ => commander.offer(now, offer)?,
            }
        }
        while is_ready && let Some(closure) = commander.next_closure(now) {
            commander.offer(now, closure)?;
        }
        let improvised =
            if is_ready { std::mem::take(&mut *context.shared.improvised()) } else { Vec::new() };
        if !improvised.is_empty() && !std::mem::replace(&mut busy, true) {
            context.shared.busy_commanders.fetch_add(1, Relaxed);
        }
        improvised.into_iter().try_for_each(|offer| commander.offer(now, offer))?;
        let until =
            |due| Duration::from_micros((stage.clock.unix_us(due) - now.unix_us).max(0) as u64);
        commander.station.turn(hand.next_due().map_or(GLANCE, until).clamp(PACE, GLANCE));
        commander.take_answers();
        if busy && hand.is_played_out() && commander.is_answered() {
            busy = false;
            context.shared.busy_commanders.fetch_sub(1, Relaxed);
        }
    }
    Ok(commander.close())
}

/// Like an agency's own tools, it knows where its entities start and watches where they go.
fn briefed_station(stage: &Stage, remit: &Remit) -> Result<Station> {
    let mut station = Station::commander(stage, stage.peaceful_agency(remit.lane))?;
    let flows = stage.scenario.commands.iter();
    let crowds: BTreeSet<_> =
        flows.filter_map(|flow| stage.scenario.crowd_named(&flow.crowd)).collect();
    for &home in &remit.homes {
        station.session.track(home, Some(Tick(1)))?;
        for &crowd in &crowds {
            for member in stage.census.members(crowd, home) {
                station.session.hint(stage.census.id(crowd, member), home, Tick(0))?;
            }
        }
    }
    Ok(station)
}

impl Commander<'_> {
    fn offer(&mut self, now: Now, offer: Offer) -> Result<()> {
        let session = &mut self.station.session;
        let mut intent = offer.intent;
        let replayed = (intent == Intent::Bad(Flaw::Replay)).then(|| self.replayable.pop_front());
        let issued = match replayed {
            Some(Some((issued, answer))) => {
                session.replay(now, issued.clone(), &answer).map(|()| issued)?
            }
            Some(None) => {
                intent = Intent::Bad(Flaw::Malformed);
                session.send(now, offer.agency, offer.order)?
            }
            None => session.send(now, offer.agency, offer.order)?,
        };
        let due_us = self.context.stage().clock.unix_us(offer.at);
        if self.timed.holds(due_us) {
            self.tally.counts.offered += 1;
            self.tally.offer_lags.note(now.unix_us - due_us);
        }
        self.context.record(Entry::Offered {
            id: issued.id,
            command: issued.command.clone(),
            intent,
        });
        self.pending.insert(issued.id, Pending { issued, due_us, intent });
        Ok(())
    }

    /// In the name of the region's steward, unless that is about to change.
    fn next_closure(&mut self, now: Now) -> Option<Offer> {
        let (region, world) = (self.closures.front()?.home, self.station.session.world());
        let adopted =
            world.edition_named(self.context.shared.ledger().edition_at(region, i64::MAX))?;
        let agency = adopted.steward(region);
        let stays = agency == world.edition().steward(region)
            && !self.context.stage().has_left(agency, now.unix_us);
        self.closures.pop_front_if(|_| stays).map(|closure| Offer { agency, ..closure })
    }

    fn take_answers(&mut self) {
        let held_us = now().unix_us;
        while let Some(update) = self.station.session.next_update() {
            match update.news {
                News::Answer(answer) => self.settle(answer, held_us),
                News::Fork(proof) => self.context.record(Entry::Evidence(proof)),
                _ => {}
            }
        }
    }

    fn settle(&mut self, answer: Answer, held_us: i64) {
        let Answer { id, result, tick, ref block, .. } = answer;
        let fate =
            result.map_or_else(Fate::Rejected, |_| Fate::Applied { region: block.region(), tick });
        self.context.record(Entry::Told { id, fate });
        self.context.shared.answers.fetch_add(1, Relaxed);
        let Some(Pending { issued, due_us, .. }) = self.pending.remove(&id) else { return };
        match result {
            _ if !self.timed.holds(due_us) => {}
            Ok(_) => {
                self.tally.counts.acknowledged += 1;
                self.tally.note_wait(id.agency, due_us, held_us);
                let applied_us = self.context.stage().clock.schedule.due_us(tick);
                self.tally.answer_lags.note(held_us - applied_us);
            }
            Err(_) => self.tally.counts.rejected += 1,
        }
        if result.is_ok() {
            self.replayable.push_front((issued, answer));
            self.replayable.truncate(REPLAYABLE_MAX);
        }
    }

    /// Nobody waits for the commands of an agency that has laid a siege.
    fn is_answered(&self) -> bool {
        let ledger = self.context.shared.ledger();
        let is_awaited =
            |id: &CommandId| ledger.sieges.counts(id.agency, None) && self.may_answer(id.agency);
        self.closures.is_empty() && !self.pending.keys().any(is_awaited)
    }

    /// What an agency has sent just before its expulsion is rightly never answered.
    fn may_answer(&self, agency: AgencyId) -> bool {
        self.context.stage().world.edition().is_member(agency)
    }

    /// A good command that is still unanswered has waited at least until now.
    fn close(mut self) -> Tally {
        let ended_us = now().unix_us;
        for (CommandId { agency, .. }, Pending { due_us, intent, .. }) in
            std::mem::take(&mut self.pending)
        {
            if !self.may_answer(agency) {
                continue;
            }
            self.tally.unanswered.push(agency);
            if intent == Intent::Good && self.timed.holds(due_us) {
                self.tally.note_wait(agency, due_us, ended_us);
            }
        }
        self.tally
    }
}
