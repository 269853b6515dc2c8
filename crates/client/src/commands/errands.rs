//! All the unanswered commands, and what blocks, searches and time do to them.

use std::{collections::BTreeSet, hint::black_box};

use baton_protocol::{
    AgencyId, ClientId, Command, CommandId, Commands, EntityId, Hashed, Moment, Notice, Now,
    Obstacle, Outcome, RegionId, Rejection, Tick, World, WriterId, prefetch,
};
use rustc_hash::FxHashMap;

use super::{
    Key, Target,
    agenda::{Agenda, Turn},
    cadence::Mailing,
    errand::Errand,
    outbox::Load,
    places::{Basis, Place, Places},
    precedence::{Deed, Precedence},
    pursuit::Pursuit,
    queue::{Entrant, Queue, Unread, named_region},
    table::Table,
    watch::{Present, RegionWatches},
};
use crate::{
    Answer, Error, Heard, Issued, News, Receipt,
    feed::Feeds,
    guards::Knowledge,
    locate::{Lead, Locator, Reach, Seeker},
    present::RollCall,
    servers::Servers,
    tuning::{PREFETCHED_TOGETHER, REVIEW_SENDS},
};

pub(super) struct Errands {
    client: ClientId,
    errands: Table,
    queued: FxHashMap<CommandId, Key>,
    places: Places,
    precedence: Precedence,
    agenda: Agenda,
    pub watches: RegionWatches,
    pub knowledge: Knowledge,
    /// What has become of commands, for the caller.
    pub news: Vec<News>,
}

impl Errands {
    pub fn new(world: &World, client: ClientId, places_max: usize) -> Self {
        let (errands, queued, precedence, agenda, news) = Default::default();
        let (places, watches) = (Places::new(places_max), RegionWatches::new(world));
        let knowledge = Knowledge::new(world, client);
        Self { client, errands, queued, places, precedence, agenda, watches, knowledge, news }
    }

    pub fn len(&self) -> usize {
        self.queued.len()
    }

    pub fn of(&self, id: CommandId) -> Option<(Target, &Errand)> {
        self.queued.get(&id).map(|key| (key.target, &self.errands[key]))
    }

    pub fn prefetch(&self, notice: &Notice) {
        match *notice {
            Notice::Released { id, .. } | Notice::Here(id) => _ = black_box(self.places.get(id)),
            Notice::Answered { command, .. } if command.client == self.client => {
                self.of(command).inspect(|(_, errand)| prefetch(*errand));
            }
            _ => {}
        }
    }

    pub fn queue_of(&mut self, id: CommandId) -> Option<&mut Queue> {
        Some(&mut self.stir(*self.queued.get(&id)?)?.queue)
    }

    /// The commands that are not valid before a later tick than this.
    pub fn dated_after(&self, tick: Tick) -> Vec<(CommandId, Tick)> {
        let all = self.errands.keys().into_iter().flat_map(|key| {
            let queue = &self.errands[&key].queue;
            let later = queue.numbers().filter(move |it| queue.command(*it).valid_from > tick);
            later.map(move |number| (self.id_of(key, number), queue.command(number).valid_from))
        });
        all.collect()
    }

    /// See [`Queue::redate`].
    pub fn redate(&mut self, id: CommandId, first: Tick) {
        let command = self.queue_of(id).and_then(|queue| queue.redate(id.number, first)).cloned();
        self.news.extend(command.map(|command| News::Redated(Issued { id, command })));
    }

    /// See [`Queue::prolong`].
    pub fn prolong(&mut self, id: CommandId, last: Tick) {
        if let Some(errand) = self.queued.get(&id).and_then(|key| self.errands.get_mut(key)) {
            errand.queue.prolong(id.number, last);
        }
    }

    pub fn hear(&mut self, id: CommandId, caller: (WriterId, Heard)) {
        let Some(&key) = self.queued.get(&id) else { return };
        let errand = self.errands.get_mut(&key).expect("a command has its queue");
        if errand.queue.hear(id.number, caller) {
            self.agenda.stir(key, &mut errand.entry);
        }
    }

    pub fn place_of(&self, target: Target, world: &World) -> Place {
        match target {
            Target::Entity(id) => {
                self.places.get(id).unwrap_or_else(|| Place::first_guess(id, world))
            }
            Target::Region(region) => Place::live(region, Tick(0)),
        }
    }

    /// Queues a command. One whose key sets it apart is a repeat.
    pub fn add(
        &mut self,
        key: Key,
        (command, allowed, guarding): Entrant,
        place: Place,
        present: Present,
    ) {
        let id = self.id_of(key, command.number);
        assert!(self.queued.insert(id, key).is_none(), "a command would be answered twice");
        let deeds = [Deed::of(&command.order), Deed::on_vehicle(&command.order)];
        let ahead = Vec::from_iter(deeds.into_iter().flatten().flat_map(|it| self.overtake(it)));
        let passed = if key.apart.is_none() { self.waits_apart_until(key) } else { Tick(0) };
        let errand = self.errands.get_or_insert_with(key, || {
            // Searches past a stall are rationed, or an overload would add one for each command.
            let is_fresh = place.is_live()
                && self.watches.has_followed(place.region, place.tick)
                && (self.watches.is_current(place.region, present)
                    || self.watches.is_stalled(place.region, present));
            let pursuit = Pursuit::new(place, is_fresh || matches!(key.target, Target::Region(_)));
            Errand::new(Queue::new(key.apart.is_some()), pursuit)
        });
        errand.queue.must_outlast = errand.queue.must_outlast.max(passed);
        errand.queue.push((command, allowed, guarding));
        errand.behind.extend(ahead);
        self.agenda.stir(key, &mut errand.entry);
        self.remember(key.target, place);
    }

    /// The last tick of the waiting copies that have been parted from this queue.
    fn waits_apart_until(&mut self, key: Key) -> Tick {
        let Target::Entity(id) = key.target else { return Tick(0) };
        let parted = self.errands.of_entity(id).filter(|(it, _)| it.apart.is_some());
        let ours = parted.filter(|(it, _)| it.agency == key.agency);
        ours.map(|(_, errand)| errand.queue.waits_until()).max().unwrap_or_default()
    }

    /// Ends a command with this last word, unless it has ended or has a copy outstanding.
    pub fn withdraw(&mut self, id: CommandId, last_word: News) {
        if let Some(queue) = self.queue_of(id).filter(|queue| !queue.has_copy(id.number)) {
            queue.remove(id.number);
            self.queued.remove(&id);
            self.news.push(last_word);
        }
    }

    /// Sends no more of the commands that the entity has now, in the queues that are meant.
    pub fn give_up_on(&mut self, entity: EntityId, why: &Error, is_meant: fn(&Errand) -> bool) {
        for (key, errand) in self.errands.of_entity(entity).filter(|(_, it)| is_meant(it)) {
            errand.given_up = errand.queue.numbers().last().map(|last| (last, why.clone()));
            self.agenda.stir(key, &mut errand.entry);
        }
    }

    /// Says whether that is news.
    pub fn abandon(&mut self, id: CommandId) -> bool {
        let departed = self.knowledge.departed(crate::Caller::Local);
        let Some(queue) = self.queue_of(id) else { return false };
        // We know nothing of an earlier session's copies, so no write could wait for them.
        let deed = Deed::of(&queue.command(id.number).order).filter(|_| !queue.is_repeat());
        let is_news = queue.abandon(id.number, departed);
        deed.filter(|_| is_news).into_iter().for_each(|deed| self.put_ahead(deed, id));
        is_news
    }

    /// Notes a write that has been given up, and the command or bulletin that carries it.
    pub fn put_ahead(&mut self, deed: Deed, carrier: CommandId) {
        self.precedence.add(deed, carrier, |it| self.queued.contains_key(it));
    }

    /// Makes no more copies of what could undo this write. Returns the carriers that have a copy
    /// outstanding, each with the last tick in which that may act.
    pub fn overtake(&mut self, later: Deed) -> Vec<(CommandId, Tick)> {
        let ahead = self.precedence.ahead_of(later).into_iter();
        let overtake = |id: CommandId| {
            let errand = self.stir(*self.queued.get(&id)?)?;
            errand.overtaken.insert(id.number);
            Some((id, errand.queue.acts_until(id.number)?))
        };
        ahead.filter_map(overtake).collect()
    }

    pub fn hold(&mut self, id: CommandId, certified: Tick) {
        self.stir(self.queued[&id]).expect("a command has its queue").needs_certified = certified;
    }

    pub fn make_visit(&mut self, id: CommandId) {
        let errand = self.errands.get_mut(&self.queued[&id]).expect("a command has its queue");
        errand.is_visit = true;
        self.watches.begin_visit(errand.region());
    }

    pub fn hint(&mut self, id: EntityId, region: RegionId, tick: Tick) {
        // A hint does not override an event of the same tick, which may be a release.
        let is_news = |known: Place| match known.basis {
            Basis::Guess => true,
            Basis::Followed { .. } => known.tick < tick && known.region != region,
            _ => known.tick < tick,
        };
        if self.places.get(id).is_none_or(is_news) {
            self.remember(Target::Entity(id), Place::live(region, tick));
            self.track(id, |_| Some(Place::live(region, tick)));
        }
    }

    /// Moves an entity as a block says, if it is one that we have had to do with.
    ///
    /// A queue that awaits its arrival is told of that even if another queue has since put the entity
    /// elsewhere, because nothing else would end that wait.
    pub fn track(&mut self, id: EntityId, change: impl Fn(Place) -> Option<Place>) {
        let Some(known) = self.places.get_mut(id) else { return };
        let change = |before: Place| {
            change(before).map(|place| match place.basis {
                // Its arrival may have been read already, and then only a search will show it.
                Basis::Released { source } if self.watches.played(place.region) > place.tick => {
                    place.crossing(source, place.region)
                }
                _ => place,
            })
        };
        let moved = change(known.place);
        known.place = moved.unwrap_or(known.place);
        if std::mem::take(&mut known.may_have_queues) {
            for (key, errand) in self.errands.of_entity(id) {
                known.may_have_queues = true;
                let own = Some(errand.pursuit.place);
                let awaited = own.filter(|it| matches!(it.basis, Basis::Released { .. }));
                if let Some(place) = moved.or_else(|| change(awaited?)) {
                    errand.pursuit.on_news(place, self.agenda.send);
                    self.agenda.stir(key, &mut errand.entry);
                }
            }
        }
    }

    /// Takes a release from the blocks that are read for answers, so after all that came before it.
    pub fn on_release(&mut self, id: EntityId, region: RegionId, tick: Tick) {
        if self.places.get_mut(id).is_some_and(|known| known.may_have_queues) {
            for key in Vec::from_iter(self.errands.of_entity(id).map(|(key, _)| key)) {
                let Errand { queue, pursuit, .. } = self.stir(key).expect("it was there");
                let (route, unread) = (queue.route(), queue.end_stay(region, tick));
                if queue.route() != route {
                    pursuit.on_escape();
                }
                self.end_unread(key, region, unread);
            }
        }
    }

    pub fn on_lead(&mut self, id: EntityId, lead: (Reach, Lead), locator: &mut Locator) {
        if let (_, Lead::Live(region, tick)) = lead {
            self.watches.on_sighting(region, tick);
        }
        let mut place = None;
        for (key, errand) in self.errands.of_entity(id) {
            let Place { region, tick, .. } = errand.pursuit.place;
            let reach = errand.pursuit.on_lead(
                lead,
                self.agenda.send,
                self.watches.will_show(region, tick),
            );
            ask(locator, key, reach);
            self.agenda.stir(key, &mut errand.entry);
            place = Some(errand.pursuit.place);
        }
        place.into_iter().for_each(|place| self.remember(Target::Entity(id), place));
    }

    pub fn on_answer(
        &mut self,
        id: CommandId,
        outcome: Outcome,
        (tick, now): (Tick, Moment),
        block: &Receipt,
    ) {
        let (region, send) = (block.region(), self.agenda.send);
        let Some(&key) = self.queued.get(&id) else { return };
        let errand = self.errands.get_mut(&key).expect("a command has its queue");
        self.agenda.stir(key, &mut errand.entry);
        let Errand { queue, pursuit, .. } = errand;
        let is_outlived = outcome == Outcome::Rejected(Rejection::Expired)
            && queue.has_outlived_copy(id.number, tick);
        let result = match if is_outlived { Outcome::TryAgain(Obstacle::Busy) } else { outcome } {
            Outcome::TryAgain(Obstacle::Awaited) => {
                queue.on_awaited(id.number).inspect(|pin| pursuit.on_awaited(region, *pin, tick));
                return;
            }
            Outcome::TryAgain(Obstacle::Recalled)
                if queue.head().is_some_and(Command::is_recall)
                    && key.target == Target::Region(region) =>
            {
                queue.on_answer(id.number, region, true);
                return self.withdraw(id, News::Unsent(id, Error::Recalled(region)));
            }
            Outcome::TryAgain(Obstacle::Overtaken) => {
                if let Some((copy, route, _)) = queue.on_answer(id.number, region, false) {
                    queue.on_overtaken(id.number, (tick, now), &self.knowledge);
                    if named_region(queue.command(id.number)).is_none() {
                        pursuit.on_caught((route, copy.pin), tick);
                    }
                }
                return;
            }
            Outcome::TryAgain(why) => {
                let is_named = queue.head().is_some_and(|it| named_region(it).is_some());
                if let Some((copy, route, true)) = queue.on_answer(id.number, region, false) {
                    let is_of_entity = matches!(key.target, Target::Entity(_)) && !is_named;
                    let why = if is_of_entity { why } else { Obstacle::Busy };
                    pursuit.on_obstacle(why, (route, copy.pin), tick, send);
                    let place = pursuit.place;
                    self.remember(key.target, place);
                }
                return;
            }
            Outcome::Applied(entity) => Ok(entity),
            Outcome::Rejected(why) => Err(why),
        };
        let Some((copy, route, _)) = queue.on_answer(id.number, region, true) else {
            let last = queue.command(id.number).valid_until;
            if result == Err(Rejection::Expired) && last < tick {
                let (remembered_until, block) = (last, block.clone());
                self.end_expired(key, Answer { id, result, tick, remembered_until, block });
            }
            return;
        };
        let is_named = named_region(&queue.remove(id.number)).is_some();
        let before = pursuit.place;
        match result {
            Ok(_) if is_named => pursuit.on_gone_from(region),
            _ if is_named => {}
            Err(Rejection::Expired | Rejection::Retired | Rejection::UnknownEntity) => {}
            _ => pursuit.on_caught((route, copy.pin), tick),
        }
        pursuit.on_answer(tick);
        match (key.target, pursuit.place, result) {
            (Target::Region(_), _, Ok(Some(born))) => {
                self.remember(Target::Entity(born), Place::live(region, tick));
            }
            (target, place, _) if place != before => self.remember(target, place),
            _ => {}
        }
        self.queued.remove(&id);
        let (remembered_until, block) = (copy.valid_until, block.clone());
        self.news.push(News::Answer(Answer { id, result, tick, remembered_until, block }));
    }

    /// Tells an ended copy's answer that its command has expired, unless a later copy could still take
    /// effect. If the entity keeps crossing, every copy ends before it is answered.
    fn end_expired(&mut self, key: Key, answer: Answer) {
        let errand = self.errands.get_mut(&key).expect("a command has its queue");
        let (region, header) = (errand.region(), &answer.block.commit().header);
        // This block counts as read already, but more of its answers may be to come.
        let is_in_hand = region == header.region;
        let read = if is_in_hand { header.first_tick.minus(1) } else { self.watches.read(region) };
        let unread = errand.queue.end_invalid(read);
        self.end_unread(key, region, unread);
        self.withdraw(answer.id, News::Answer(answer));
    }

    /// Call it once the answers of a block that was read for them have been taken.
    pub fn after_block(&mut self, region: RegionId, feeds: &mut Feeds) {
        let read = self.watches.read(region);
        self.watches.after_block(region, feeds, |list| {
            let mut wasted = 0;
            for command in &list.list {
                let Some(key) = self.queued.get(&list.id_of(command)) else { continue };
                let errand = self.errands.get_mut(key).expect("a command has its queue");
                let has_copy = errand.queue.has_copy(command.number);
                wasted += usize::from(list.last_tick() <= read || !has_copy);
                errand.has_outlived_list |= has_copy;
                self.agenda.stir(*key, &mut errand.entry);
            }
            wasted
        });
    }

    pub fn on_trimmed(&mut self, region: RegionId, oldest: Tick, feeds: &mut Feeds) {
        let read = self.watches.read(region);
        for key in self.errands.keys() {
            self.stir(key).expect("it was there").queue.on_gap(region, read, oldest);
        }
        self.watches.on_trimmed(region, oldest, feeds);
    }

    /// Looks at each queue that something has happened to, or whose time has come.
    pub fn review(&mut self, present: Present, feeds: &mut Feeds, locator: &mut Locator) {
        let due = self.agenda.take_due();
        for (index, &key) in due.iter().enumerate() {
            if index % PREFETCHED_TOGETHER == 0 {
                self.errands.prefetch(due[index..].iter().copied().take(PREFETCHED_TOGETHER));
            }
            let Some(mut errand) = self.errands.get_mut(&key) else { continue };
            let (region, unread) = (errand.region(), errand.end_copies(&self.watches));
            if !unread.is_empty() || errand.is_unsettled(present, &self.watches) {
                self.end_unread(key, region, unread);
                self.settle(key, region, present);
                errand = self.errands.get_mut(&key).expect("it was there");
            }
            if errand.queue.len() == 0 {
                self.agenda.file(key, &mut errand.entry, None);
                if errand.is_visit {
                    self.watches.end_visit(region, feeds);
                }
                self.errands.remove(&key);
                continue;
            }
            for region in errand.regions() {
                let read = if errand.is_visit { RegionWatches::open } else { RegionWatches::keep };
                read(&mut self.watches, region, errand.pursuit.place.tick, present, feeds);
            }
            let (send, has_outstanding) = (self.agenda.send, errand.queue.route().is_some());
            errand.note_progress(send, present, &self.watches);
            let next = errand.next(send, &self.watches);
            let head_is_named = errand.queue.head().is_some_and(|it| named_region(it).is_some());
            let is_ambush = errand.queue.route().is_some_and(|it| it.awaits.is_some());
            let needs_entity =
                if head_is_named { errand.queue.len() > 1 } else { !has_outstanding || is_ambush };
            if needs_entity {
                ask(locator, key, errand.pursuit.search(send));
            }
            if self.watches.is_stalled(errand.region(), present) {
                self.agenda.stalls.add(key);
            }
            let may_wait = next.is_none() || has_outstanding || head_is_named;
            if may_wait && (head_is_named || !errand.awaits_only_lists(next.is_some())) {
                let soonest = Some(errand.pursuit.not_before).filter(|it| *it > send);
                let latest =
                    send + if is_ambush || !errand.behind.is_empty() { 1 } else { REVIEW_SENDS };
                self.agenda.remind(key, &mut errand.entry, soonest.unwrap_or(latest).min(latest));
            }
            let turn = next.map(|(route, number)| Turn {
                line: (key.agency, route.region),
                has_outstanding,
                number,
            });
            self.agenda.file(key, &mut errand.entry, turn);
        }
    }

    /// Ends the commands of a queue that have come to their end.
    fn settle(&mut self, key: Key, region: RegionId, present: Present) {
        for number in self.errands[&key].overtaken.clone() {
            let id = self.id_of(key, number);
            self.withdraw(id, News::Unsent(id, Error::Overtaken(region)));
        }
        while let Some(number) = self.errands[&key].queue.put_off_in_vain(present.due.next()) {
            let id = self.id_of(key, number);
            self.withdraw(id, News::Unsent(id, Error::Overtaken(region)));
        }
        for number in self.errands[&key].queue.unheard(present.steady).unwrap_or_default() {
            let id = self.id_of(key, number);
            self.withdraw(id, News::Unsent(id, Error::WrittenSince));
        }
        let any = self.id_of(key, 0);
        let errand = self.errands.get_mut(&key).expect("it was there");
        errand.overtaken.retain(|&number| self.queued.contains_key(&CommandId { number, ..any }));
        errand.behind.retain(|bulletin, _| self.queued.contains_key(bulletin));
        if let Some((last, why)) = errand.given_up.clone() {
            for number in Vec::from_iter(errand.queue.numbers().take_while(|it| *it <= last)) {
                let id = self.id_of(key, number);
                self.withdraw(id, News::Unsent(id, why.clone()));
            }
        } else if errand.must_give_way(present, &self.watches) {
            let mut front = Errand::new(
                errand.queue.split_front(),
                Pursuit::new(Place::live(region, Tick(0)), true),
            );
            front.overtaken = errand.overtaken.clone();
            let numbers = Vec::from_iter(front.queue.numbers());
            // Sent again, they might now take effect after a later command.
            if front.queue.head().is_some_and(|it| named_region(it).is_none()) {
                front.given_up = Some((u64::MAX, Error::Overtaken(region)));
            }
            let apart = Key { apart: numbers.first().copied(), ..key };
            for number in numbers {
                self.queued.insert(self.id_of(key, number), apart);
            }
            self.errands.get_or_insert_with(apart, || front);
            self.stir(apart);
        }
    }

    fn end_unread(&mut self, key: Key, region: RegionId, unread: Vec<Unread>) {
        for (number, oldest) in unread {
            let id = self.id_of(key, number);
            self.withdraw(id, News::Unknown(id, Error::Trimmed { region, oldest }));
        }
    }

    /// Makes this send's lists, as long as their windows allow.
    pub fn load(
        &mut self,
        (now, present, (mailing, last)): (Now, Present, (Mailing, Tick)),
        servers: &mut Servers,
        feeds: &mut Feeds,
        (locator, roll_call): (&mut Locator, &RollCall),
    ) -> Vec<Hashed<Commands>> {
        let (world, mut lists, mut line) = (servers.world().clone(), Vec::new(), None);
        while let Some(next @ (agency, region)) = self.agenda.line_after(line) {
            line = Some(next);
            // A backlog fills its lists anyway, and would only drain more slowly.
            if !mailing.is_for(world.edition().group(region))
                && self.watches.window(region, agency).is_some_and(|it| !it.was_filled)
            {
                continue;
            }
            servers.want_group(now, region);
            let is_visit = self.agenda.in_line(next).all(|key| self.errands[&key].is_visit);
            let read = if is_visit { RegionWatches::open } else { RegionWatches::keep };
            read(&mut self.watches, region, Tick(0), present, feeds);
            self.note_stall(next, self.watches.is_stalled(region, present));
            let dates = self
                .watches
                .dates(region, (mailing.aim, last), present, || roll_call.vouched(region, &world));
            let Some(dates) = dates.filter(|_| servers.reaches_group(now, region)) else {
                continue;
            };
            self.errands.prefetch(self.agenda.in_line(next).take(PREFETCHED_TOGETHER));
            let window = self.watches.open_window(&world, region, agency);
            let (mut load, mut served) = (Load::new(window), Vec::new());
            for key in self.agenda.in_line(next) {
                let errand =
                    self.errands.get_mut(&key).expect("a queue leaves its line when it ends");
                if errand.queue.is_put_off(dates.list) {
                    continue;
                }
                // The commands behind any other that is not valid yet are newer.
                let is_early = errand.queue.head().is_some_and(|it| it.valid_from > dates.list);
                if load.is_full() || (is_early && key.apart.is_none()) {
                    break;
                }
                errand.fill(
                    (region, dates),
                    &mut load,
                    self.agenda.send,
                    (&self.watches, &self.knowledge),
                );
                served.push(key);
            }
            served.into_iter().for_each(|key| _ = self.stir(key));
            self.watches.window_mut(region, agency).expect("it is open").was_filled =
                load.is_full();
            if !load.list.is_empty() {
                let (client, tick, list) = (self.client, dates.list, load.list);
                let list = Commands { region, agency, client, tick, list };
                if !is_visit {
                    self.watches.cover(&list);
                }
                lists.push(Hashed::new(list));
            }
        }
        // To a client that is behind with its reading every region looks stalled.
        if !servers.has_unread_frames {
            self.search_past_stalls(present, &world, locator);
        }
        self.review(present, feeds, locator);
        self.agenda.send += 1;
        lists
    }

    fn search_past_stalls(&mut self, present: Present, world: &World, locator: &mut Locator) {
        for list in self.watches.lists_newly_stalled(present) {
            let keys = list.list.iter().filter_map(|it| self.queued.get(&list.id_of(it)));
            keys.for_each(|key| self.agenda.stalls.add(*key));
        }
        let crews = || {
            let stalled = self.watches.stalled(present);
            BTreeSet::from_iter(stalled.map(|it| world.edition().group(it))).len()
        };
        self.agenda.stalls.take_ration(self.agenda.send, crews, |key| {
            let errand = self.errands.get_mut(&key);
            let stalled = errand.filter(|it| self.watches.is_stalled(it.region(), present));
            stalled.map(|errand| ask(locator, key, errand.pursuit.search_past_stall())).is_some()
        });
    }

    fn note_stall(&mut self, line: (AgencyId, RegionId), is_stalled: bool) {
        if !is_stalled {
            self.agenda.stalls.lines.remove(&line);
        } else if self.agenda.stalls.lines.insert(line) {
            let keys = Vec::from_iter(self.agenda.in_line(line));
            keys.into_iter().for_each(|key| self.agenda.stalls.add(key));
        }
    }

    fn stir(&mut self, key: Key) -> Option<&mut Errand> {
        let errand = self.errands.get_mut(&key)?;
        self.agenda.stir(key, &mut errand.entry);
        Some(errand)
    }

    fn remember(&mut self, target: Target, place: Place) {
        if let (Target::Entity(id), errands) = (target, &self.errands) {
            self.places.insert(id, place, |id| errands.has(id));
        }
    }

    fn id_of(&self, key: Key, number: u64) -> CommandId {
        CommandId { agency: key.agency, client: self.client, number }
    }
}

fn ask(locator: &mut Locator, key: Key, reach: Option<Reach>) {
    if let (Target::Entity(id), Some(reach)) = (key.target, reach) {
        locator.ask(Seeker::Commands, id, reach);
    }
}
