//! Compares each command's three records: what was offered, what history answered and what the user
//! was told (P3, P6).
//!
//! A command can be answered in several regions as its entity travels, so answers are taken in
//! order of tick, once every region has been replayed that far. A command is forgotten when all
//! three records are in. Only two bits remain, "answered" and "applied", to catch a later replay.
//!
//! Beside a fork, two entities with one id can each answer a command, and the user may have been
//! told of either answer. So an acknowledgement that the first does not bear out waits for the rest.

use std::collections::{BTreeMap, BTreeSet, hash_map};

use baton_protocol::*;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use crate::{
    Breach, CommandCounts, CommandFindings, Coverage, Fate, Flaw, Intent, each,
    effect::{Answer, Effect},
    log::{Log, Site, name},
    repeats::{Repeat, Repeats},
};

#[derive(Default)]
struct Records {
    offer: Option<(Command, Intent)>,
    /// The first final answer. Later ones answer copies that were sent again.
    answer: Option<Answer>,
    told: Option<Fate>,
}

/// The user's word that a command applied at this site, with what it ordered if that is recorded.
struct Acknowledgement {
    id: CommandId,
    site: Site,
    order: Option<Order>,
}

impl Acknowledgement {
    fn is_borne_out_by(&self, Answer { region, tick, result, .. }: &Answer) -> bool {
        let obeys = |effect: &Effect| self.order.iter().all(|order| effect.obeys(order, *region));
        (self.site.region, self.site.tick) == (Some(*region), Some(*tick))
            && result.as_ref().is_ok_and(obeys)
    }
}

/// A set of commands. A client numbers its own in a row, so only the holes take room.
#[derive(Default)]
struct CommandSet(FxHashMap<(AgencyId, ClientId, u64), RoaringBitmap>);

impl CommandSet {
    /// A bitmap is for so many numbers, and is compressed when the next is begun.
    const NUMBERS: u64 = 1 << 16;

    /// Adds a command, and returns whether it was new.
    fn insert(&mut self, CommandId { agency, client, number }: CommandId) -> bool {
        let (high, low) = (number / Self::NUMBERS, (number % Self::NUMBERS) as u32);
        if let Some(bitmap) = self.0.get_mut(&(agency, client, high)) {
            return bitmap.insert(low);
        }
        self.0.entry((agency, client, high.wrapping_sub(1))).and_modify(|it| _ = it.optimize());
        self.0.entry((agency, client, high)).or_default().insert(low)
    }

    fn contains(&self, CommandId { agency, client, number }: CommandId) -> bool {
        let bitmap = self.0.get(&(agency, client, number / Self::NUMBERS));
        bitmap.is_some_and(|bitmap| bitmap.contains((number % Self::NUMBERS) as u32))
    }
}

pub enum CommandRecord {
    Offered(Command, Intent),
    Told(Fate),
    Answered(Answer),
}

/// No check spans two clients, so clients are shared out among ledgers that work side by side.
#[derive(Default)]
pub struct Ledgers([Ledger; 16]);

impl Ledgers {
    pub fn queue(&mut self, id: CommandId, record: CommandRecord) {
        self.0[(id.client.0 % self.0.len() as u64) as usize].inbox.push((id, record));
    }

    /// Notes that not all of this agency's offers are recorded.
    pub fn excuse(&mut self, agency: AgencyId) {
        self.0.iter_mut().for_each(|ledger| _ = ledger.unrecorded.insert(agency));
    }

    /// Checks the answers up to `tick`, through which every region must have been replayed.
    pub fn advance(&mut self, tick: Tick, coverage: Coverage, parallel: bool) {
        each(&mut self.0, parallel, |ledger| {
            ledger.read_inbox();
            ledger.advance(tick, coverage);
        });
    }

    /// For when the slowest region will go no further. Call it before advancing past its end.
    pub fn drop_rejections_ahead(&mut self) {
        self.0.iter_mut().for_each(Ledger::drop_rejections_ahead);
    }

    /// `ends` has each region's last tick. Also returns how often each agency has reused an id.
    pub fn finish(
        self,
        coverage: Coverage,
        ends: &[Tick],
        logs: &mut Vec<Log>,
    ) -> (CommandFindings, BTreeMap<AgencyId, u64>) {
        let (mut total, mut reused) = (CommandFindings::default(), BTreeMap::new());
        for mut ledger in self.0 {
            ledger.ends = ends.to_vec();
            ledger.finish(coverage);
            total.sent += ledger.counts;
            total.applied += ledger.applied_count;
            ledger.repeats.finish(&mut ledger.log, &mut reused);
            logs.push(ledger.log);
        }
        (total, reused)
    }
}

#[derive(Default)]
struct Ledger {
    inbox: Vec<(CommandId, CommandRecord)>,
    /// Millions wait here while any region is stalled. Boxes give their memory back afterwards.
    incomplete: FxHashMap<CommandId, Box<Records>>,
    /// Answers that are ahead of the slowest region.
    ahead: BTreeMap<Tick, Vec<Answer>>,
    answered: CommandSet,
    applied: CommandSet,
    /// The answers by which commands applied after their first. Each is a breach, so a sound
    /// recording has none.
    applied_later: FxHashMap<CommandId, Vec<Answer>>,
    /// Acknowledgements that the first answer does not bear out. A sound recording has none either.
    unconfirmed: Vec<Acknowledgement>,
    /// The number of each client's last command that was applied to each entity.
    latest: FxHashMap<(AgencyId, ClientId, EntityId), u64>,
    /// How many deliberate replays of each command have had no answer reported yet.
    replays: FxHashMap<CommandId, u32>,
    /// Deliberate replays whose sender was told that the command had been applied.
    replays_acknowledged: Vec<(CommandId, Site)>,
    /// Once the recording is over, each region's last tick in it.
    ends: Vec<Tick>,
    unrecorded: BTreeSet<AgencyId>,
    repeats: Repeats,
    counts: CommandCounts,
    applied_count: u64,
    log: Log,
}

impl Ledger {
    fn read_inbox(&mut self) {
        let mut inbox = std::mem::take(&mut self.inbox);
        for (id, record) in inbox.drain(..) {
            match record {
                CommandRecord::Offered(command, intent) => self.offered(id, command, intent),
                CommandRecord::Told(fate) => self.told(id, fate),
                CommandRecord::Answered(answer) => {
                    self.ahead.entry(answer.tick).or_default().push(answer)
                }
            }
        }
        self.inbox = inbox;
    }

    fn offered(&mut self, id: CommandId, command: Command, intent: Intent) {
        self.counts.offered += 1;
        self.repeats.note_offer(id);
        if intent == Intent::Bad(Flaw::Replay) {
            *self.replays.entry(id).or_default() += 1;
        } else {
            self.update(id, |records| records.offer = Some((command, intent)));
        }
    }

    fn told(&mut self, id: CommandId, fate: Fate) {
        match fate {
            Fate::Applied { .. } => self.counts.acknowledged += 1,
            Fate::Rejected(_) => self.counts.rejected += 1,
        }
        if let hash_map::Entry::Occupied(mut replays) = self.replays.entry(id)
            && (fate == Fate::Rejected(Rejection::Replayed)
                || self.incomplete.get(&id).is_none_or(|first| first.told.is_some()))
        {
            *replays.get_mut() -= 1;
            if *replays.get() == 0 {
                replays.remove();
            }
            if let Fate::Applied { region, tick } = fate {
                self.replays_acknowledged.push((id, Site::at(region, tick)));
            }
            return;
        }
        let mut earlier = None;
        self.update(id, |records| earlier = records.told.replace(fate));
        if let Some(earlier) = earlier {
            let message = format_args!("the user was told of {} twice: {earlier:?}", name(id));
            self.log.report(Breach::Uncheckable, Site::default(), message);
        }
    }

    fn advance(&mut self, tick: Tick, coverage: Coverage) {
        while let Some(oldest) = self.ahead.first_entry().filter(|entry| *entry.key() <= tick) {
            oldest.remove().into_iter().for_each(|answer| self.take(answer, coverage));
        }
    }

    /// Rejections past the slowest region's last tick may answer a second copy of a command that was
    /// applied in ticks which we do not have.
    fn drop_rejections_ahead(&mut self) {
        self.ahead.values_mut().for_each(|answers| answers.retain(|answer| answer.result.is_ok()));
    }

    fn finish(&mut self, coverage: Coverage) {
        self.read_inbox();
        self.drop_rejections_ahead();
        self.advance(Tick::NEVER, coverage);
        let mut rest: Vec<_> = self.incomplete.drain().collect();
        rest.sort_unstable_by_key(|(id, _)| *id);
        for (id, records) in rest {
            self.counts.unanswered += u64::from(records.offer.is_some() && records.told.is_none());
            self.judge(id, &records);
        }
        for acknowledgement in std::mem::take(&mut self.unconfirmed) {
            let mut later = self.applied_later.get(&acknowledgement.id).into_iter().flatten();
            if !later.any(|answer| acknowledgement.is_borne_out_by(answer)) {
                self.report_lost(acknowledgement.id, acknowledgement.site);
            }
        }
        self.counts.unanswered += self.replays.values().map(|n| u64::from(*n)).sum::<u64>();
        for (id, site) in std::mem::take(&mut self.replays_acknowledged) {
            if !self.applied.contains(id) {
                self.report_lost(id, site);
            }
        }
    }

    fn take(&mut self, answer: Answer, coverage: Coverage) {
        let id = answer.id;
        let is_first = self.answered.insert(id);
        if let Ok(effect) = &answer.result {
            self.applied_count += 1;
            self.check_once_and_in_order(&answer, effect, is_first, coverage);
        }
        if coverage != Coverage::Complete {
            return;
        }
        if is_first {
            self.update(id, |records| records.answer = Some(answer));
        } else if answer.result.is_ok() {
            self.applied_later.entry(id).or_default().push(answer);
        }
    }

    fn check_once_and_in_order(
        &mut self,
        answer: &Answer,
        effect: &Effect,
        is_first: bool,
        coverage: Coverage,
    ) {
        let id = answer.id;
        let site = Site::at(answer.region, answer.tick).of(effect.entity());
        let may_be_reuse = self.repeats.may_be_reuse(answer, effect, coverage);
        let mut report = |breach, what: &str| {
            let repeat = Repeat { id, breach, site, what: what.to_owned() };
            self.repeats.add(repeat, may_be_reuse, &mut self.log);
        };
        if !self.applied.insert(id) {
            return report(Breach::AppliedTwice, "had been applied already");
        }
        if !is_first {
            report(Breach::RejectedButApplied, "had been rejected for good");
        }
        let previous = match (effect, effect.entity()) {
            (Effect::Spawned(_), _) | (_, None) => None,
            (Effect::Retired { .. }, Some(entity)) => {
                self.latest.remove(&(id.agency, id.client, entity))
            }
            (_, Some(entity)) => self.latest.insert((id.agency, id.client, entity), id.number),
        };
        if let Some(later) = previous.filter(|previous| *previous > id.number) {
            report(Breach::AppliedOutOfOrder, &format!("was applied after number {later}"));
        }
    }

    fn update(&mut self, id: CommandId, change: impl FnOnce(&mut Records)) {
        let mut entry = match self.incomplete.entry(id) {
            hash_map::Entry::Occupied(entry) => entry,
            hash_map::Entry::Vacant(entry) => entry.insert_entry(Box::default()),
        };
        change(entry.get_mut());
        if let Records { offer: Some(_), answer: Some(_), told: Some(_) } = **entry.get() {
            let records = entry.remove();
            self.judge(id, &records);
        }
    }

    fn judge(&mut self, id: CommandId, Records { offer, answer, told }: &Records) {
        let result = answer.as_ref().map(|answer| answer.result.as_ref());
        let target = match offer {
            Some((Command { order: Order::Entity(entity, _), .. }, _)) => Some(*entity),
            _ => result.and_then(|result| result.ok()?.entity()),
        };
        let site = answer.as_ref().map_or_else(Site::default, |a| Site::at(a.region, a.tick));
        let site = site.of(target);
        let mut report = |kind, what: std::fmt::Arguments| {
            self.log.report(kind, site, format_args!("{} {what}", name(id)));
        };
        let applied = answer.as_ref().zip(result.and_then(Result::ok));
        match (offer, applied) {
            (Some((command, intent)), Some((answer, effect))) => {
                if let Intent::Bad(flaw) = intent {
                    report(Breach::BadCommandApplied, format_args!("was bad: {flaw:?}"));
                } else if !(command.valid_from..=command.valid_until).contains(&answer.tick) {
                    report(Breach::RejectedButApplied, format_args!("was not valid at that tick"));
                } else if !effect.obeys(&command.order, answer.region) {
                    let order = &command.order;
                    report(Breach::WrongEffect, format_args!("was {order:?}, not {effect:?}"));
                }
            }
            (None, Some(_)) if self.unrecorded.contains(&id.agency) => {}
            (None, Some(_)) => report(Breach::AppliedUnoffered, format_args!("was never offered")),
            (None, None) if told.is_some() => {
                report(Breach::Uncheckable, format_args!("was answered more often than offered"));
            }
            (_, None) => {}
        }
        let rejection = match (result, told) {
            (Some(Err(why)), _) | (_, Some(Fate::Rejected(why))) => Some(why),
            _ => None,
        };
        match (rejection, offer) {
            (Some(why), _) if applied.is_some() => {
                report(Breach::RejectedButApplied, format_args!("was said to have failed: {why}"));
            }
            (Some(Rejection::OverQuota), Some((_, Intent::MayNotFit))) => {}
            (Some(why), Some((_, Intent::Good | Intent::MayNotFit))) => {
                report(Breach::GoodCommandRejected, format_args!("was rejected: {why}"));
            }
            _ => {}
        }
        if let Some(Fate::Applied { region, tick }) = *told
            && applied.is_none_or(|(answer, _)| (answer.region, answer.tick) != (region, tick))
        {
            let site = Site::at(region, tick).of(target);
            let order = offer.as_ref().map(|(command, _)| command.order.clone());
            self.unconfirmed.push(Acknowledgement { id, site, order });
        }
    }

    fn report_lost(&mut self, id: CommandId, site: Site) {
        let end = site.region.and_then(|region| self.ends.get(region.index()));
        // An acknowledgement after the recording's end cannot be checked. The exception is a
        // command that history has already answered for good, which cannot take effect later.
        let is_later = end.is_some_and(|end| site.tick > Some(*end));
        if is_later && !self.answered.contains(id) {
            // Either the region lost the command or the recorder fell behind. We cannot tell which,
            // so it does not pass.
            let message = format_args!("{} was acknowledged after the recording ends", name(id));
            self.counts.unchecked += 1;
            return self.log.report(Breach::Uncheckable, site, message);
        }
        self.counts.lost += 1;
        let why = match is_later {
            true => "after the recording ends, but had its final answer before",
            false => "and is not in that tick",
        };
        let message = format_args!("{} was acknowledged there, {why}", name(id));
        self.log.report(Breach::LostCommand, site, message);
    }
}

#[test]
fn a_set_of_commands_keeps_its_holes_when_it_is_compressed() {
    let id = |number| CommandId { agency: AgencyId(1), client: ClientId(2), number };
    let (mut set, is_in) = (CommandSet::default(), |number: &u64| number % 5_000 != 7);
    assert!((0..200_000).filter(is_in).all(|number| set.insert(id(number))));
    assert!(set.0.values().map(RoaringBitmap::serialized_size).sum::<usize>() < 10_000);
    assert!((0..200_000).all(|number| set.contains(id(number)) == is_in(&number)));
    assert!((0..200_000).all(|number| set.insert(id(number)) != is_in(&number)));
}
