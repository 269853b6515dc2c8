//! What a bridge's source last said of each thing, and whether the world has that yet. It has no IO.
//!
//! No row is kept. Each is dated as it leaves, so it suits the clock after any halt or outage.
//!
//! Senders move in wall time, and the world in exercise time. So a velocity is divided by the
//! clock's speed, and nothing ages while the clock stands still.

use std::{
    collections::{HashMap, HashSet},
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use baton_client::{KeyRow, Statement};
use baton_gateway::Beat;
use baton_protocol::{
    Attributes, COAST_SECONDS, EntityKey, Fix, Kind, Label, LabelChange, Point, PositionReport,
    SPEED_MAX, Tags, Tick, Velocity, World,
};
use baton_setup::{Projection, centidegrees, metres, millimetres};

use crate::{
    Act, Dropped, Sighting, Stamp,
    memory::Record,
    order::{Arrival, Lateness, Order, RunBetween},
    owed::{Parts, Sent},
    unconfirmed::{Doubt, Told},
};

const TRACKS_MAX: usize = 100_000;
/// For how long a thing is taken to go on as it was last seen to.
const COAST: Duration = Duration::from_secs(COAST_SECONDS as u64);
/// In exercise time. With a fast clock, an entity would otherwise stand still between two packets.
const RENEWAL_SECONDS: u32 = COAST_SECONDS * 2 / 3;
/// Two of a simulator's heartbeats, and some slack.
const REPRIEVE: Duration = Duration::from_secs(12);

pub struct Tracks {
    pub order: Order,
    world: Arc<World>,
    run_between: Box<RunBetween>,
    all: HashMap<EntityKey, Track>,
    /// Until then, a key with no track may have an entity that an earlier bridge left.
    has_adopted_all: bool,
    /// Nothing is reported meanwhile, so every thing is in doubt.
    is_disk_failing: bool,
    /// That of the last beat.
    speed: f64,
    /// The one after the last beat's.
    next_tick: Tick,
    /// Until then, newer packets than the one just heard may be unread, so its thing does not expire.
    caught_up: Duration,
}

/// Its times are wall time for which the clock has run, as is each `now` here.
#[derive(Default)]
struct Track {
    /// `None` once it is gone.
    expires: Option<Duration>,
    /// The newest, and when it came.
    sighting: Option<(Sighting, Duration)>,
    /// When that came, if the clock was thought to stand still.
    came_in_pause: Option<Instant>,
    /// When that came, if it was left unread and has yet to be aged for that.
    waited_since: Option<Instant>,
    doubt: Doubt,
    /// Its sighting is an earlier bridge's, and is reported only if the world turns out to lack it.
    is_recalled: bool,
    /// What its source has changed, and its entity may not have yet.
    parts_due: Parts,
    /// Those for which a command is under way.
    parts_sent: Parts,
    /// Whether the world has confirmed one of its positions.
    has_entity: bool,
    /// Its entity has yet to go. A later sighting waits for that, and so gets a new one.
    owes_removal: bool,
    /// Whether its last row has set its entity moving.
    is_moving: bool,
    /// When its next row leaves. `None` if the world has been told all.
    due: Option<Duration>,
    /// The tick of its last row.
    last_said: Option<Tick>,
    /// The latest tick of all its rows before that.
    said_before: Option<Tick>,
}

impl Tracks {
    pub fn new(world: Arc<World>, mut saved: Vec<Record>, run_between: Box<RunBetween>) -> Self {
        saved.iter_mut().for_each(|(_, events)| events.owed.owe_what_is_missed_in(&world));
        let order = Order::new(TRACKS_MAX, saved);
        Self {
            next_tick: world.first_tick().next(),
            world,
            run_between,
            all: HashMap::new(),
            order,
            has_adopted_all: false,
            is_disk_failing: false,
            speed: 1.0,
            caught_up: Duration::ZERO,
        }
    }

    /// With no sighting, the thing is gone.
    pub fn hear(
        &mut self,
        key: EntityKey,
        stamp: Stamp,
        sighting: Option<Sighting>,
        now: Duration,
    ) -> Result<(), Dropped> {
        let event = if let Stamp::Utc(event) = stamp { Some(event) } else { None };
        if let Some(lateness) = self.order.lateness(&key, stamp, now) {
            event.inspect(|event| self.hear_late(key, lateness, event.came_us, now));
            return Err(Dropped::Late);
        }
        if event.is_some_and(|it| it.act == Act::Lapsed)
            && let Some(Track { expires: Some(expires), .. }) = self.all.get_mut(&key)
        {
            *expires = now.max(self.caught_up);
            self.order.take(&key, stamp, None, now);
            return Ok(());
        }
        let is_followed = self.all.contains_key(&key);
        let has_room = is_followed || self.all.len() < TRACKS_MAX;
        let (live, outcome) = match sighting {
            None => (None, Ok(())),
            Some(seen) if seen.lifetime.is_zero() => {
                (None, if is_followed { Ok(()) } else { Err(Dropped::Late) })
            }
            Some(seen) => match report(&self.world, &seen, 0.0, Tick(0), 1.0) {
                Ok(_) if has_room => (Some(seen), Ok(())),
                Ok(_) => return Err(Dropped::TooMany),
                Err(why @ Dropped::OutsideTheWorld) => (None, Err(why)),
                Err(why) => return Err(why),
            },
        };
        let known = self.all.get(&key).and_then(|it| it.sighting.as_ref());
        let known = known.map(|(seen, _)| (seen.kind, seen.label.clone()));
        let known = known.or_else(|| self.order.events(&key)?.kind_and_label());
        let is_placed_again = known.is_none() && self.order.is_gone(&key);
        let arrival = self.order.take(&key, stamp, live.as_ref(), now);
        // A source may have any number of things elsewhere, and tell of each every few seconds.
        let may_be_left = !self.has_adopted_all && outcome != Err(Dropped::OutsideTheWorld);
        if let Some(seen) = live {
            let lifetime = seen.lifetime.max(self.caught_up.saturating_sub(now));
            let a_second_on = if arrival == Arrival::Greeting { seen.at } else { seen.a_second_on };
            let may_have_a_tag = event.is_some() && !self.has_adopted_all;
            let doubt = if may_have_a_tag { Doubt::unknown() } else { Doubt::default() };
            let track = self.all.entry(key.clone()).or_insert(Track { doubt, ..Track::default() });
            let changed = match known {
                Some((kind, label)) => Parts::that_differ((kind, &label), (seen.kind, &seen.label)),
                None if self.has_adopted_all && !track.has_entity && !track.owes_removal => {
                    Parts::NONE
                }
                None if is_placed_again => Parts::ALL,
                // Another name or type may be one that somebody has given the entity.
                None => Parts::KIND,
            };
            track.inherit(self.order.owed(&key).parts);
            track.parts_due = track.parts_due | changed;
            track.see(Sighting { a_second_on, lifetime, ..seen }, now);
            track.doubt.set(arrival != Arrival::Live);
            if is_placed_again {
                // Its new entity is made with every part, but a branch may still have the old one.
                self.order.note_owed(&key, |it| it.parts = Parts::ALL);
            }
            self.note_parts(&key);
        } else if is_followed || (has_room && may_be_left) {
            if is_followed && arrival == Arrival::OutOfOrder {
                tracing::warn!(%key, "it was removed by an event that is dated before its last");
            }
            self.all.entry(key).or_default().end(now);
        }
        outcome
    }

    /// A late TAK event moves nothing. But it shows that the server has the thing, of which only an
    /// earlier bridge may have heard.
    fn hear_late(&mut self, key: EntityKey, lateness: Lateness, came_us: i64, now: Duration) {
        let has_room = self.all.len() < TRACKS_MAX;
        match self.all.get_mut(&key) {
            Some(track) if track.sighting.is_some() => {
                if lateness == Lateness::Overtaken {
                    track.doubt.set(true);
                }
            }
            None if !has_room => {}
            _ => {
                if let Some(seen) =
                    self.order.events(&key).and_then(|it| it.recall(came_us, &*self.run_between))
                {
                    let owed = self.order.owed(&key);
                    let track = self.all.entry(key).or_default();
                    track.inherit(owed.parts);
                    match self.has_adopted_all || owed.place == Sent::No {
                        true => track.see(seen, now),
                        false => track.recall(seen, now),
                    }
                    track.doubt.set(true);
                }
            }
        }
    }

    /// Any thing may have been deleted while there was no link to the TAK server.
    pub fn doubt_all(&mut self) {
        self.all.values_mut().for_each(|track| track.doubt.set(true));
    }

    pub fn note_saving(&mut self, is_saved: bool) {
        if mem::replace(&mut self.is_disk_failing, !is_saved) == is_saved {
            self.check_tags_again();
        }
    }

    pub fn is_disk_failing(&self) -> bool {
        self.is_disk_failing
    }

    /// Takes on an entity that an earlier bridge left, with the tick of its last report.
    pub fn adopt(&mut self, key: EntityKey, expires: Duration, reported: Option<Tick>) {
        let expires = if self.order.is_gone(&key) { Duration::ZERO } else { expires };
        let mut doubt = Doubt::unknown();
        doubt.set(true);
        let left = Track { expires: Some(expires), doubt, has_entity: true, ..Track::default() };
        let track = self.all.entry(key).or_insert(Track { said_before: reported, ..left });
        if track.is_recalled && !track.owes_removal {
            (track.has_entity, track.said_before) = (true, reported);
        }
    }

    /// A TAK server need not repeat a marker to a new link, so what is remembered stays until it is
    /// stale, as it would have with no restart. Its place is reported unless its entity has had
    /// it, or has a report from after the tick at which it came, if `tick_at` knows one. Only once all
    /// are adopted is a thing known to have no entity. It is given one unless somebody has retired its last.
    pub fn recall(&mut self, now_us: i64, now: Duration, tick_at: impl Fn(i64) -> Option<Tick>) {
        for (key, seen, came_us) in
            Vec::from_iter(self.order.recall_all(now_us, &*self.run_between))
        {
            let (owed, has_room) = (self.order.owed(&key), self.all.len() < TRACKS_MAX);
            let track = match self.all.get_mut(&key) {
                Some(track @ Track { expires: Some(_), sighting: None, .. }) => {
                    let expires = track.expires.max(Some(now + seen.lifetime));
                    track.inherit(owed.parts);
                    track.recall(seen, now);
                    track.expires = expires;
                    track
                }
                Some(track) if track.is_recalled && (track.has_entity || self.has_adopted_all) => {
                    track
                }
                None if has_room && self.has_adopted_all => {
                    let track = self.all.entry(key.clone()).or_default();
                    track.recall(seen, now);
                    track.doubt.set(true);
                    track
                }
                _ => continue,
            };
            track.is_recalled = false;
            let had_from = match owed.place {
                Sent::At(tick) => Some(tick),
                Sent::No | Sent::Unknown => tick_at(came_us).map(Tick::next),
            };
            let had = track
                .said_before
                .filter(|it| track.has_entity && had_from.is_some_and(|from| from <= *it));
            if let Some(tick) = had.filter(|_| !owed.was_had_in(&self.world)) {
                self.order.note_owed(&key, |it| it.had = Some((self.world.id(), tick)));
            } else if had.is_none() && (track.has_entity || !owed.was_had_in(&self.world)) {
                track.due.get_or_insert(now);
                self.order.note_owed(&key, |it| (it.place, it.had) = (Sent::No, None));
            }
        }
    }

    /// Gives back time for which the clock has turned out to have stood still. Nor was a thing silent
    /// while the bridge was `deaf`, so it gets a little while to be heard again.
    pub fn prolong(&mut self, stood: Duration, deaf: Duration, now: Duration) {
        self.caught_up = self.caught_up.max(now + deaf.min(REPRIEVE));
        for Track { expires, sighting, .. } in self.all.values_mut() {
            let mut stood = stood;
            if let Some((_, heard)) = sighting {
                stood = stood.min(now.saturating_sub(*heard));
                *heard += stood;
            }
            *expires = expires.map(|it| (it + stood).max((it + deaf).min(now + REPRIEVE)));
        }
    }

    /// `now` does not tell when in a pause a packet was taken.
    pub fn note_pause(&mut self, key: &EntityKey, came: Instant) {
        if let Some(track) = self.all.get_mut(key) {
            track.came_in_pause = Some(came);
        }
    }

    /// The clock has turned out to have run, though it stood `then`. Each thing has gone on meanwhile.
    pub fn catch_up(&mut self, then: Instant, run_since: impl Fn(Instant) -> Duration) {
        let missed = run_since(then);
        for track in self.all.values_mut() {
            if let Some((seen, _)) = &mut track.sighting {
                seen.age += track.came_in_pause.filter(|it| *it > then).map_or(missed, &run_since);
            }
        }
    }

    /// When a thing's last TAK event should have come, by its own time.
    pub fn expected_us(&self, key: &EntityKey) -> Option<i64> {
        self.order.events(key)?.expected_us()
    }

    /// The sighting that has just been taken had been left unread.
    pub fn note_wait(&mut self, key: &EntityKey, came: Instant) {
        if let Some(track) = self.all.get_mut(key) {
            track.waited_since = Some(came);
        }
    }

    /// This is put off until the schedule is known again, since the clock may have changed meanwhile.
    pub fn date_those_that_waited(
        &mut self,
        now: Duration,
        run_since: impl Fn(Instant) -> Duration,
    ) {
        for Track { sighting, waited_since, .. } in self.all.values_mut() {
            if let Some(((seen, heard), came)) = sighting.as_mut().zip(waited_since.take()) {
                (seen.age, *heard) = (run_since(came), now);
            }
        }
    }

    pub fn finish_adopting(&mut self) {
        self.has_adopted_all = true;
    }

    /// Each call needs another tick than the last, since only a later tick supersedes.
    pub fn rows(&mut self, now: Duration, beat: Beat) -> Vec<KeyRow> {
        self.next_tick = beat.tick.next();
        let is_new_speed = mem::replace(&mut self.speed, beat.speed) != beat.speed;
        let renewal_ticks = RENEWAL_SECONDS * self.world.tick_hz();
        let is_outdated = |said: Tick| is_new_speed || beat.tick.since(said) >= renewal_ticks;
        let row = |(key, track): (&EntityKey, &mut Track)| {
            if track.expires.is_some_and(|expires| expires <= now) {
                track.end(now);
            }
            let is_due = track.due.is_some_and(|due| due <= now)
                || track.last_said > Some(beat.tick)
                || (track.is_moving
                    && (track.has_coasted(now) || track.last_said.is_some_and(is_outdated)));
            let statement = is_due.then(|| track.say(&self.world, now, beat))??;
            if matches!(statement, Statement::Removal(_)) {
                self.order.note_owed(key, |it| it.had = None);
            // If the clock has gone back, an older row may have this tick or a later one.
            } else if track.last_said > track.said_before {
                self.order.note_owed(key, |it| {
                    if it.place == Sent::No {
                        it.place = Sent::At(beat.tick);
                    }
                });
            }
            Some(KeyRow { key: key.clone(), statement })
        };
        self.all.iter_mut().filter_map(row).collect()
    }

    /// If the clock has gone back, an older row with a later tick may have won, or may yet. Then the
    /// thing is said again after `retry`, until the clock has passed that tick.
    pub fn on_confirmed(&mut self, row: &KeyRow, now: Duration, retry: Duration) {
        if let (Statement::Position { report, .. }, Some(track)) =
            (&row.statement, self.all.get_mut(&row.key))
        {
            track.has_entity = !track.owes_removal;
            let (tick, owed) = (report.fix.tick, self.order.owed(&row.key));
            let has_place = matches!(owed.place, Sent::At(first) if first <= tick);
            if track.has_entity && has_place && owed.had.is_none() {
                self.order.note_owed(&row.key, |it| it.had = Some((self.world.id(), tick)));
            }
        }
        let Some(track) = self.with_last_word(row) else { return };
        if track.last_said <= track.said_before {
            track.due.get_or_insert(now + retry);
        }
        if matches!(row.statement, Statement::Removal(_)) {
            if track.sighting.is_some() {
                // Its next entity is made with every part.
                (track.owes_removal, track.due, track.parts_due) = (false, Some(now), Parts::NONE);
                self.note_parts(&row.key);
            } else if track.due.is_none() {
                self.all.remove(&row.key);
            }
        }
    }

    pub fn on_failed(&mut self, row: &KeyRow, retry_at: Duration) {
        if let Some(track) = self.with_last_word(row) {
            track.due.get_or_insert(retry_at);
        }
    }

    /// An earlier bridge's command may have changed any tag since it was last looked at.
    pub fn check_tags_again(&mut self) {
        self.all.values_mut().for_each(|track| track.doubt.check_again());
    }

    /// The things whose entities may be labelled wrongly, and that have no command under way. So a search
    /// that begins now shows what each of their commands did.
    pub fn labels_due(&self, has_tags: bool) -> HashSet<EntityKey> {
        let is_due = |it: &Track| {
            let is_idle = it.parts_sent == Parts::NONE && !it.doubt.is_being_told();
            let is_tag_due = has_tags && it.is_tag_due(self.is_disk_failing);
            is_idle && (is_tag_due || it.awaits_relabel() && !self.is_disk_failing)
        };
        self.all.iter().filter(|(_, track)| is_due(track)).map(|(key, _)| key.clone()).collect()
    }

    /// What gives this key's entity the name or type that its source has changed. One of another kind is replaced. Call
    /// [`Self::on_relabelled`] after any change.
    pub fn relabel(
        &mut self,
        key: &EntityKey,
        (kind, label): (Kind, &Label),
        now: Duration,
    ) -> Option<LabelChange> {
        let track =
            self.all.get_mut(key).filter(|it| it.awaits_relabel() && !self.is_disk_failing)?;
        let (seen, _) = track.sighting.as_ref()?;
        let differ = Parts::that_differ((kind, label), (seen.kind, &seen.label));
        if differ.kind {
            (track.owes_removal, track.has_entity, track.due) = (true, false, Some(now));
            return None;
        }
        let due = mem::take(&mut track.parts_due);
        let sent = Parts {
            kind: false,
            name: due.name && differ.name,
            r#type: due.r#type && differ.r#type,
        };
        let name = sent.name.then(|| seen.label.name.clone());
        let r#type = sent.r#type.then(|| seen.label.r#type.clone());
        track.parts_sent = sent;
        self.note_parts(key);
        (sent != Parts::NONE).then(|| LabelChange { name, r#type, ..LabelChange::default() })
    }

    pub fn on_relabelled(&mut self, key: &EntityKey, has_succeeded: bool) {
        if let Some(track) = self.all.get_mut(key) {
            let sent = mem::take(&mut track.parts_sent);
            if !has_succeeded {
                track.parts_due = track.parts_due | sent;
            }
            self.note_parts(key);
        }
    }

    fn note_parts(&mut self, key: &EntityKey) {
        if let Some(track) = self.all.get(key) {
            let (parts, now) =
                (track.parts_due | track.parts_sent, (self.world.id(), self.next_tick));
            self.order.note_owed(key, |it| it.set_parts(parts, now));
        }
    }

    /// What the tags of this key's entity must become, if they are wrong.
    pub fn retag(&mut self, key: &EntityKey, present: &Tags) -> Option<(Tags, Option<Tick>)> {
        let track = self.all.get_mut(key).filter(|it| it.is_tag_due(self.is_disk_failing))?;
        track.doubt.tell(present, self.is_disk_failing)
    }

    pub fn on_retagged(&mut self, key: &EntityKey, told: Told) {
        if let Some(track) = self.all.get_mut(key) {
            track.doubt.on_told(told);
        }
    }

    fn with_last_word(&mut self, row: &KeyRow) -> Option<&mut Track> {
        self.all.get_mut(&row.key).filter(|track| track.last_said == tick_of(&row.statement))
    }
}

impl Track {
    /// Its entity would go on by the exercise's time, which may be slower.
    fn has_coasted(&self, now: Duration) -> bool {
        self.sighting.as_ref().is_some_and(|(seen, heard)| now + seen.age > *heard + COAST)
    }

    fn awaits_relabel(&self) -> bool {
        self.has_entity && self.parts_due != Parts::NONE && self.parts_sent == Parts::NONE
    }

    /// While the disk fails, an entity that is to go stays too.
    fn is_tag_due(&self, is_disk_failing: bool) -> bool {
        (self.has_entity || is_disk_failing && self.owes_removal) && self.doubt.awaits_telling()
    }

    /// Before its first sighting, it takes on what an earlier bridge still owed.
    fn inherit(&mut self, owed: Parts) {
        if self.sighting.is_none() {
            self.parts_due = self.parts_due | owed;
        }
    }

    fn recall(&mut self, seen: Sighting, now: Duration) {
        let due = self.due;
        self.see(seen, now);
        (self.due, self.is_recalled) = (due, true);
    }

    fn see(&mut self, seen: Sighting, now: Duration) {
        (self.expires, self.sighting) = (Some(now + seen.lifetime), Some((seen, now)));
        (self.waited_since, self.is_recalled) = (None, false);
        if !self.owes_removal {
            self.due = Some(now);
        }
    }

    fn end(&mut self, now: Duration) {
        (self.expires, self.sighting, self.has_entity) = (None, None, false);
        self.is_recalled = false;
        if !mem::replace(&mut self.owes_removal, true) {
            self.due = Some(now);
        }
    }

    fn say(&mut self, world: &World, now: Duration, beat: Beat) -> Option<Statement> {
        (self.due, self.is_moving) = (None, false);
        self.said_before = self.said_before.max(self.last_said.replace(beat.tick));
        if self.owes_removal {
            return Some(Statement::Removal(beat.tick));
        }
        let (seen, heard) = self.sighting.clone()?;
        let lead_s = (now + seen.age).as_secs_f64() - (heard + beat.age).as_secs_f64();
        let report = report(world, &seen, lead_s, beat.tick, beat.speed).ok()?;
        self.is_moving = report.velocity != Velocity::default();
        let Sighting { kind, label, .. } = seen;
        let label = self.doubt.label(label);
        Some(Statement::Position { report, kind, attributes: Attributes::default(), label })
    }
}

fn tick_of(statement: &Statement) -> Option<Tick> {
    match statement {
        Statement::Position { report, .. } => Some(report.fix.tick),
        Statement::Removal(tick) => Some(*tick),
        Statement::Spawn(_) => None,
    }
}

/// The report for a tick that is `lead_s` of wall time after the sighting.
fn report(
    world: &World,
    seen: &Sighting,
    lead_s: f64,
    tick: Tick,
    speed: f64,
) -> Result<PositionReport, Dropped> {
    let projection = Projection::new(world.origin());
    let [[x, y], on] = [seen.at, seen.a_second_on].map(|it| projection.east_north(it));
    let (east, north) = (on[0] - x, on[1] - y);
    if ![east, north, seen.heading_deg.unwrap_or_default()].iter().all(|it| it.is_finite()) {
        return Err(Dropped::Malformed);
    }
    let pair = |x, y| millimetres(x).zip(millimetres(y));
    let point = |x, y| pair(x, y).map(|(x, y)| Point { x, y });
    point(x, y).filter(|at| world.bounds().contains(*at)).ok_or(Dropped::OutsideTheWorld)?;
    // It stops at the edge of the world, as its entity would.
    let (far, cut) = (world.bounds().max, |it: f64, far: i32| it.clamp(0.0, metres(far - 1)));
    let gone_s = lead_s.min(COAST.as_secs_f64());
    let at = point(cut(x + east * gone_s, far.x), cut(y + north * gone_s, far.y));
    let at = at.ok_or(Dropped::Malformed)?;
    let is_possible = east.hypot(north) * 1e3 <= f64::from(SPEED_MAX);
    let velocity = pair(east / speed, north / speed).filter(|_| is_possible);
    let velocity = velocity.map(|(x, y)| Velocity { x, y }).ok_or(Dropped::Malformed)?;
    let velocity = if gone_s < lead_s { Velocity::default() } else { velocity };
    let altitude = seen.altitude_m.map(|it| millimetres(it).ok_or(Dropped::Malformed));
    let fix =
        Fix { tick, altitude: altitude.transpose()?, heading: seen.heading_deg.map(centidegrees) };
    Ok(PositionReport { at, velocity, fix })
}

#[cfg(test)]
mod tests;
