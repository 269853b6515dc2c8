//! Matches each of a region's releases with the neighbour's verdict and its own settlement (H2-H4).
//!
//! Regions are replayed at their own pace, so the three come in any order. Each pair is checked
//! when its second half comes, and a crossing is forgotten once all three are in. A crossing that
//! still lacks a part at the end is a breach only if the other region's history should hold that
//! part.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use baton_protocol::*;
use rustc_hash::FxHashMap;

use crate::{
    Breach, Span,
    digest::Digest,
    log::{Log, Site},
};

/// The agency and the records of each member of a party who carries any, in the party's order.
pub type Records = Vec<(AgencyId, usize)>;

/// A release, as the source's replay knows it.
pub struct Frozen {
    pub to: RegionId,
    pub number: u64,
    pub tick: Tick,
    /// The tick from which it stands at the border: the next, if it was released ahead.
    pub stops: Tick,
    pub id: EntityId,
    /// The entity, then its riders. Empty if the source released what it did not own.
    pub party: Vec<Entity>,
    pub records: Records,
    pub digest: Digest,
}

/// A verdict, as the destination's replay knows it.
pub struct Judgement {
    pub from: RegionId,
    pub to: RegionId,
    pub number: u64,
    pub tick: Tick,
    pub verdict: Verdict,
    pub grounds: Grounds,
}

pub enum Grounds {
    /// The entity and its riders, as they arrived, and the destination's edition then.
    Arrived(Vec<Entity>, Records, EditionId),
    /// The destination's state when it refused, with each agency's live entities, and the records
    /// that each could still bring.
    Refused {
        id: EntityId,
        edition: EditionId,
        closed: Kinds,
        live: Vec<Holding>,
        records_left: Vec<i64>,
    },
    /// The verdict is from before the checkpoint at which the destination's replay began.
    Unknown,
}

pub struct Settlement {
    pub to: RegionId,
    pub number: u64,
    pub tick: Tick,
    pub verdict: Verdict,
}

pub enum Step {
    Released(Arc<Frozen>),
    Judged(Judgement),
    Settled(Settlement),
}

impl Step {
    /// The destination, and the release's number on that border.
    pub fn key(&self) -> (RegionId, u64) {
        match self {
            Self::Released(release) => (release.to, release.number),
            Self::Judged(judgement) => (judgement.to, judgement.number),
            Self::Settled(settlement) => (settlement.to, settlement.number),
        }
    }
}

#[derive(Default)]
struct Crossing {
    release: Option<Arc<Frozen>>,
    judgement: Option<Judgement>,
    settlement: Option<Settlement>,
}

/// The crossings out of one region.
#[derive(Default)]
pub struct Crossings {
    incomplete: FxHashMap<(RegionId, u64), Crossing>,
    /// H6: by tick, the change in the frozen copies that the source holds and no longer owns. A
    /// copy is added when it is accepted, and taken away when it is settled.
    departed: BTreeMap<Tick, Digest>,
}

impl Crossings {
    pub fn take(&mut self, world: &World, step: Step, log: &mut Log) {
        let key = step.key();
        let crossing = self.incomplete.entry(key).or_default();
        let was_judged = crossing.release.is_some() && crossing.judgement.is_some();
        match step {
            Step::Released(release) => crossing.release = Some(release),
            Step::Judged(judgement) => crossing.judgement = Some(judgement),
            Step::Settled(settlement) => crossing.settlement = Some(settlement),
        }
        let (Some(release), Some(judgement)) = (&crossing.release, &crossing.judgement) else {
            return;
        };
        let accepted = judgement.verdict == Verdict::Accept;
        if !was_judged {
            check_verdict(world, release, judgement, log);
            if accepted {
                *self.departed.entry(judgement.tick).or_default() += release.digest;
            }
        }
        if let Some(settlement) = &crossing.settlement {
            check_settlement(release, judgement, settlement, log);
            if accepted {
                *self.departed.entry(settlement.tick).or_default() -= release.digest;
            }
            self.incomplete.remove(&key);
        }
    }

    /// The frozen copies at `tick` whose entities the neighbours have accepted.
    pub fn departed_at(&self, tick: Tick) -> Digest {
        self.departed.range(..=tick).map(|(_, change)| *change).sum()
    }

    /// The frozen entities that no neighbour has accepted, in the ticks replayed so far.
    pub fn unaccepted(&self) -> impl Iterator<Item = &Frozen> {
        let accepted = |judgement: &Judgement| judgement.verdict == Verdict::Accept;
        self.incomplete
            .values()
            .filter(move |c| c.settlement.is_none() && !c.judgement.as_ref().is_some_and(accepted))
            .filter_map(|crossing| crossing.release.as_deref())
    }

    pub fn forget_before(&mut self, tick: Tick) {
        while let Some(oldest) = self.departed.first_entry().filter(|entry| *entry.key() < tick) {
            let change = oldest.remove();
            *self.departed.entry(tick).or_default() += change;
        }
    }

    /// Forgets the crossings whose missing part lies outside all that will be replayed.
    pub fn forget_unknowable(&mut self, region: RegionId, spans: &[Span]) {
        self.incomplete.retain(|(to, _), it| match (&it.release, &it.judgement, &it.settlement) {
            (None, Some(judgement), _) => holds_cause(spans[region.index()], judgement.tick),
            (Some(_), None, Some(end)) => holds_cause(spans[to.index()], end.tick),
            _ => true,
        });
    }

    /// Reports what is missing from histories that should hold it. Returns the releases left open.
    pub fn finish(&self, region: RegionId, spans: &[Span], log: &mut Log) -> u64 {
        let mut open = 0;
        for ((to, _), crossing) in BTreeMap::from_iter(&self.incomplete) {
            match (&crossing.release, &crossing.judgement, &crossing.settlement) {
                (Some(_), None, None) => open += 1,
                (None, Some(judgement), _)
                    if holds_cause(spans[region.index()], judgement.tick) =>
                {
                    report_unreleased(judgement, log);
                }
                (Some(release), None, Some(end)) if holds_cause(spans[to.index()], end.tick) => {
                    let site = Site::at(region, end.tick).of(release.id);
                    let message = format_args!("region {to} gave no verdict on its release");
                    log.report(Breach::SettledWithoutVerdict, site, message);
                    if end.verdict == Verdict::Accept {
                        log.report(Breach::Vanished, site, "it was forgotten, and never accepted");
                    }
                }
                _ => {}
            }
        }
        open
    }
}

/// A cause lies at least a tick before its effect.
fn holds_cause(span: Span, effect: Tick) -> bool {
    span.start < effect && effect.minus(1) <= span.end
}

fn report_unreleased(judgement: &Judgement, log: &mut Log) {
    let (kind, id) = match &judgement.grounds {
        Grounds::Arrived(party, ..) => (Breach::Seizure, party.first().map(|entity| entity.id)),
        Grounds::Refused { id, .. } => (Breach::ConsumedOutOfOrder, Some(*id)),
        Grounds::Unknown => (Breach::ConsumedOutOfOrder, None),
    };
    let Judgement { from, to, number, tick, .. } = *judgement;
    let message = format_args!("region {from} never released it as number {number}");
    log.report(kind, Site::at(to, tick).of(id), message);
}

fn check_verdict(world: &World, release: &Frozen, judgement: &Judgement, log: &mut Log) {
    let site = Site::at(judgement.to, judgement.tick).of(release.id);
    match &judgement.grounds {
        Grounds::Arrived(party, ..) if party[0].id != release.id => {
            log.report(Breach::Vanished, site, "another entity was accepted in its place");
            return report_unreleased(judgement, log);
        }
        Grounds::Refused { id, .. } if *id != release.id => {
            return report_unreleased(judgement, log);
        }
        Grounds::Arrived(..) if release.party.is_empty() => {
            let message = format_args!("it is a copy that region {} did not own", judgement.from);
            log.report(Breach::Duplicate, site, message);
        }
        Grounds::Arrived(party, records, edition) => {
            let edition = world.edition_named(*edition).expect("the block has been verified");
            check_arrival(world, edition, release, judgement, party, log);
            if *records != release.records {
                let message = "its records are not those that it was released with";
                log.report(Breach::AlteredInTransit, site, message);
            }
        }
        Grounds::Refused { edition, closed, live, records_left, .. } => {
            let edition = world.edition_named(*edition).expect("the block has been verified");
            let due = match verdict_due(edition, &release.party, *closed, live) {
                Verdict::Accept => {
                    verdict_on_records(&release.party, &release.records, records_left)
                }
                due => due,
            };
            if !release.party.is_empty() && judgement.verdict != due {
                let given = judgement.verdict;
                let message = format_args!("{given:?}, where closures and quotas call for {due:?}");
                log.report(Breach::UnexplainedRefusal, site, message);
            }
        }
        Grounds::Unknown => {}
    }
    if judgement.tick <= release.tick {
        let message = format_args!("its release was not until tick {}", release.tick);
        log.report(Breach::EarlyVerdict, site, message);
    }
}

/// The verdict that closures, `entities_max` and `held_bytes_max` call for. What a sound region releases
/// is in range and is live nowhere else, so it is `Invalid` only where its agency is yet to be admitted.
pub fn verdict_due(
    edition: &Edition,
    party: &[Entity],
    closed: Kinds,
    live: &[Holding],
) -> Verdict {
    let Some(&Entity { agency: host, kind, .. }) = party.first() else { return Verdict::Accept };
    let mut named = party
        .iter()
        .flat_map(|it| [Some(it.agency), it.invited, it.extras.loan.map(Loan::to)])
        .flatten();
    if named.any(|agency| agency.index() >= edition.agencies().len()) {
        return Verdict::Refuse(Refusal::Invalid);
    } else if closed.contains(kind) {
        return Verdict::Refuse(Refusal::Closed);
    }
    let after = |agency: AgencyId| {
        let coming = party.iter().filter(|it| it.agency == agency).map(Holding::of);
        let quotas = edition.agencies().get(agency.index())?.quotas;
        Some((quotas, coming.fold(*live.get(agency.index())?, Holding::plus)))
    };
    let Some((hosts, mut load)) = after(host).filter(|(quotas, own)| quotas.admits(*own)) else {
        return Verdict::Refuse(Refusal::Full);
    };
    // What guests have beyond their own quotas must fit in their host's.
    for guest in BTreeSet::from_iter(party.iter().map(|it| it.agency).filter(|it| *it != host)) {
        match after(guest).map(|(quotas, own)| load.plus(quotas.excess_of(own))) {
            Some(with_guest) if hosts.admits(with_guest) => load = with_guest,
            _ => return Verdict::Refuse(Refusal::GuestsFull(guest)),
        }
    }
    Verdict::Accept
}

/// The verdict that `records_max` calls for. A guest may go into debt as far as its host has any left.
pub fn verdict_on_records(party: &[Entity], records: &Records, records_left: &[i64]) -> Verdict {
    let left = |agency: AgencyId| records_left.get(agency.index()).copied().unwrap_or(0);
    let is_short = |agency: &AgencyId| {
        let host = party.first().map(|it| it.agency).filter(|host| host != agency);
        left(*agency).saturating_add(host.map_or(0, left).max(0)) <= 0
    };
    let short = records.iter().map(|(agency, _)| *agency).find(is_short);
    short.map_or(Verdict::Accept, |agency| Verdict::Refuse(Refusal::TooManyRecords(agency)))
}

/// Whether no wait at a border delays its motion, since that is a report's.
pub fn keeps_time(edition: &Edition, entity: &Entity) -> bool {
    edition.plays_format10() && entity.plan == Plan::Stop && entity.extras.fix.is_some()
}

fn check_arrival(
    world: &World,
    edition: &Edition,
    release: &Frozen,
    judgement: &Judgement,
    arrived: &[Entity],
    log: &mut Log,
) {
    let site = Site::at(judgement.to, judgement.tick);
    let lacks = |party: &[Entity], rider: &Entity| party.iter().all(|other| other.id != rider.id);
    if arrived.len() != release.party.len() || release.party.iter().any(|r| lacks(arrived, r)) {
        let lost = release.party.iter().find(|rider| lacks(arrived, rider));
        let rider = lost.or_else(|| arrived.iter().find(|rider| lacks(&release.party, rider)));
        let (id, left, came) = (release.id, release.party.len() - 1, arrived.len() - 1);
        let message = format_args!("vehicle {id} left with {left} riders, and {came} others came");
        return log.report(Breach::RiderUnaccounted, site.of(rider.map(|r| r.id)), message);
    }
    let passed = judgement.tick.since(release.stops);
    for (sent, came) in release.party.iter().zip(arrived) {
        let late = sent.id == release.id && passed > world.limits().prompt_ticks;
        let is_delayed = late && !keeps_time(edition, sent);
        let motion = if is_delayed { sent.motion.delayed(passed) } else { sent.motion };
        if *came != (Entity { hops: sent.hops.saturating_add(1), motion, ..sent.clone() }) {
            let message = format_args!("it is not as region {} released it", judgement.from);
            log.report(Breach::AlteredInTransit, site.of(sent.id), message);
        }
    }
}

fn check_settlement(release: &Frozen, judgement: &Judgement, end: &Settlement, log: &mut Log) {
    let site = Site::at(judgement.from, end.tick).of(release.id);
    let Judgement { to, tick, verdict, .. } = *judgement;
    let truth = format_args!("region {to} said {verdict:?} at tick {tick}");
    if end.tick <= tick {
        log.report(Breach::EarlySettlement, site, format_args!("settled before {truth}"));
    }
    if end.verdict != verdict {
        let message = format_args!("settled as {:?}, but {truth}", end.verdict);
        log.report(Breach::WrongSettlement, site, message);
        if verdict == Verdict::Accept {
            log.report(Breach::Duplicate, site, format_args!("it is live again, but {truth}"));
        } else if end.verdict == Verdict::Accept {
            log.report(Breach::Vanished, site, format_args!("it was forgotten, but {truth}"));
        }
    }
}
