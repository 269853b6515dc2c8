//! Deciding where one queue's commands go next: whether to search for their entity first, and
//! whether to lie in wait for it.

use baton_protocol::{Obstacle, RegionId, Tick};

use super::{
    lap::Lap,
    places::{Basis, Place},
    queue::Route,
};
use crate::{
    locate::{Lead, Reach},
    tuning::{
        AMBUSH_TICKS, CHASE_MOVES, PROBE_SENDS, PROMPT_TRIES, REBOUND_TICKS, RESTLESS_TICKS,
        ROUND_TRIPS_PER_STAY,
    },
};

pub(super) struct Pursuit {
    pub place: Place,
    /// Whether a copy may go to the place without a search.
    is_located: bool,
    /// The search that is under way.
    search: Option<(Reach, Search)>,
    /// The tries and searches in a row that have led nowhere.
    misses: u32,
    /// The number of the first send in which to try or search again.
    pub not_before: u64,
    /// The crossings since a pinned copy last caught the entity, and the tick of the latest.
    moves: u32,
    moved_at: Tick,
    /// About the longest of its recent stays.
    stay_ticks: u32,
    /// How long the last copy that waits took to be played, from the newest tick that we had seen.
    trip_ticks: Option<u32>,
    /// Whether a wait has been called off since the last crossing or catch.
    pub has_given_up: bool,
    /// How often it has crossed after that, since it was last caught. Each time doubles our patience, or
    /// every wait might come just after the entity, and be called off just before it leaves.
    escapes: u32,
    /// The way by which it last came back from a refusal, unless it has crossed since. That is a guess:
    /// a lap through regions that we have not read looks the same.
    refusal: Option<Route>,
    /// The last such guess that has proved wrong, unless the entity has come that way since.
    disproved: Option<Route>,
    lap: Lap,
    /// Whether a block has shown its last release, so that we know when that was.
    is_release_dated: bool,
    /// Whether it has crossed with no notice. Its copies may then wait where it was last seen.
    has_slipped: bool,
    /// The newest tick in which the queue got somewhere, or was only waiting for its agency's quotas.
    pub progress: Tick,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Search {
    /// The place's own regions are asked first. Only they can tell the entity from another with its id.
    Near {
        is_rationed: bool,
    },
    Everywhere,
}

impl Pursuit {
    pub fn new(place: Place, is_located: bool) -> Self {
        let (search, misses, not_before, moves, moved_at, refusal, progress) = Default::default();
        let (stay_ticks, trip_ticks) = (0, None);
        Self {
            place,
            is_located,
            search,
            misses,
            not_before,
            moves,
            moved_at,
            stay_ticks,
            trip_ticks,
            has_given_up: false,
            escapes: 0,
            refusal,
            disproved: None,
            lap: Lap::default(),
            is_release_dated: false,
            has_slipped: false,
            progress,
        }
    }

    /// Whether only the first command should go, to see whether it gets through.
    pub fn is_probing(&self) -> bool {
        self.misses > 0
    }

    /// Whether the entity is not where it should be, and is not known to be crossing either.
    pub fn is_astray(&self) -> bool {
        self.misses > 0 && self.place.basis == Basis::Guess
    }

    /// Whether its commands would move if their region took any.
    pub fn is_waiting_its_turn(&self) -> bool {
        self.is_located && self.misses <= PROMPT_TRIES
    }

    /// The region where the entity is thought to be live.
    pub fn holder(&self) -> Option<RegionId> {
        (self.is_located && self.place.is_live()).then_some(self.place.region)
    }

    /// Whether the entity keeps crossing before a copy can reach it. `played` is a recent tick.
    fn is_chasing(&self, played: Tick) -> bool {
        // An open release ends in an arrival, however long it takes.
        let quiet_ticks =
            if self.place.source().is_some() { 0 } else { played.since(self.moved_at) };
        // One that has been refused will be again, and a copy that waits for it loses nothing.
        if self.refusal.is_some() && quiet_ticks < REBOUND_TICKS {
            return true;
        }
        let enough = |trip: u32| (trip + 1).saturating_mul(ROUND_TRIPS_PER_STAY);
        let usual = self.trip_ticks.map_or(RESTLESS_TICKS, enough);
        let grown = usual.min(RESTLESS_TICKS).saturating_mul(2_u32.saturating_pow(self.escapes));
        let patience = if self.place.is_live() { grown.min(AMBUSH_TICKS) } else { AMBUSH_TICKS };
        self.moves >= CHASE_MOVES && quiet_ticks < patience
    }

    /// Whether copies that wait by this route still have a prospect.
    pub fn may_come_by(&self, route: Route, played: Tick) -> bool {
        let is_off_lap = route.region != self.place.region && self.lap.leaves_out(route.region);
        let is_its_way = match self.refusal {
            Some(way_back) => way_back == route,
            None => self.disproved != Some(route) && !is_off_lap,
        };
        self.is_chasing(played) && is_its_way
    }

    /// Where a new run of copies may go in this send.
    pub fn route(&self, send: u64, played: Tick) -> Option<Route> {
        let Place { region, basis, .. } = self.place;
        let way_in = match basis {
            Basis::Followed { source }
            | Basis::Released { source }
            | Basis::Crossing { source } => Some(source),
            Basis::Live => self.has_slipped.then_some(region),
            Basis::Guess => None,
        };
        let ambush = self.refusal.or(way_in.map(|_| Route { region, awaits: way_in }));
        let pinned = (self.is_located && send >= self.not_before).then_some(Route::to(region));
        ambush.filter(|_| self.is_chasing(played)).or(pinned)
    }

    /// Starts a search, if one is needed and its time has come.
    pub fn search(&mut self, send: u64) -> Option<Reach> {
        (!self.is_located && send >= self.not_before).then(|| self.search_near(false)).flatten()
    }

    /// Starts a search although the entity seems located, since a stalled region will never say that
    /// it has left.
    pub fn search_past_stall(&mut self) -> Option<Reach> {
        self.search_near(true)
    }

    fn search_near(&mut self, is_rationed: bool) -> Option<Reach> {
        let region = self.place.region;
        let reach = Reach::Among([self.place.source().unwrap_or(region), region]);
        let is_new = self.search.is_none();
        self.search.get_or_insert((reach, Search::Near { is_rationed }));
        is_new.then_some(reach)
    }

    fn search_everywhere(&mut self) -> Option<Reach> {
        self.search = Some((Reach::Everywhere, Search::Everywhere));
        Some(Reach::Everywhere)
    }

    /// Takes the result of a search, and says how to search on. `is_followed` says that the place's
    /// region has been read ever since the place's tick, and has not stalled.
    pub fn on_lead(
        &mut self,
        (reach, lead): (Reach, Lead),
        send: u64,
        is_followed: bool,
    ) -> Option<Reach> {
        // The entity's other queues may be searching elsewhere.
        let (_, search) = self.search.take_if(|(asked, _)| *asked == reach)?;
        let is_near = search != Search::Everywhere;
        let is_frozen = is_followed && matches!(self.place.basis, Basis::Released { .. });
        match lead {
            // The replicas that were asked have yet to play the release that we have read.
            Lead::Live(region, tick)
                if self.place.basis == (Basis::Released { source: region })
                    && tick < self.place.tick
                    && self.misses < PROMPT_TRIES =>
            {
                self.back_off(send);
            }
            // The blocks will show its arrival. Until then this may be a forgery, which keeps it out.
            Lead::Live(region, _) if is_frozen && region == self.place.region => {
                self.back_off(send)
            }
            Lead::Live(region, _) if self.holder() == Some(region) => {}
            Lead::Live(region, tick) => {
                // No notice shows a rider's release or its refusal, so only searches date them.
                self.is_release_dated |= self.place.source() == Some(region);
                self.is_located = true;
                self.on_entry(Place::live(region, tick));
                if self.has_slipped {
                    self.moved_at = self.moved_at.max(tick);
                }
            }
            Lead::Released { source, to, tick } => {
                self.is_located = false;
                if (self.place.source(), self.place.region) != (Some(source), to) {
                    // The further steps of an old trail are no sign that the entity is restless now.
                    let moves = if self.misses > 0 {
                        self.moves.saturating_add(1)
                    } else {
                        self.moves.max(1)
                    };
                    self.on_move(self.place.crossing(source, to), tick);
                    self.moves = moves;
                } else if is_near && !is_frozen && self.misses % PROMPT_TRIES == 1 {
                    // The destination may have passed it on, and forgotten that.
                    return self.search_everywhere();
                } else {
                    self.back_off(send);
                }
            }
            // The search for those that really are in a stalled region must wait for its ration. But one
            // that has certified that the entity is not there would only say so again.
            Lead::Silence
                if search == (Search::Near { is_rationed: false }) && !self.is_astray() =>
            {
                self.is_located = true;
            }
            // One that has been seen or hinted at may be a forgery, which is sought like any other.
            Lead::Unissued(region) if self.place.tick == Tick(0) && self.misses == 0 => {
                self.guess(region)
            }
            Lead::Nothing
            | Lead::Silence
            | Lead::Rumour(_)
            | Lead::Retired(_)
            | Lead::Unissued(_)
                if is_near =>
            {
                return self.search_everywhere();
            }
            // Only a copy gets a certified answer, such as that the id was never issued.
            Lead::Rumour(region) | Lead::Retired(region) | Lead::Unissued(region) => {
                self.guess(region)
            }
            Lead::Nothing | Lead::Silence => self.guess(self.place.region),
        }
        None
    }

    /// Takes a place that a block has shown, or that the caller has hinted at.
    pub fn on_news(&mut self, place: Place, send: u64) {
        (self.is_located, self.search) = (place.is_live(), None);
        if place.is_live() {
            self.on_entry(place);
            (self.misses, self.not_before, self.moved_at) = (0, 0, place.tick);
        } else {
            self.on_move(place, place.tick);
            self.is_release_dated = true;
            // A handoff takes a tick, and the blocks that are being read will show its end.
            if let Basis::Released { .. } = place.basis {
                self.not_before = send + u64::from(PROMPT_TRIES);
            }
        }
    }

    /// Notes a final answer that only the entity's owner can give.
    pub fn on_caught(&mut self, (route, pin): (Route, Tick), tick: Tick) {
        self.on_answer(tick);
        (self.has_given_up, self.escapes) = (false, 0);
        // Each crossing wastes a round trip's copies, so a catch late in a short stay ends no chase.
        let is_early = tick.since(pin).saturating_mul(ROUND_TRIPS_PER_STAY) <= self.stay_ticks;
        if route.awaits.is_none() && is_early {
            self.moves = 0;
        }
        if !self.place.is_live() && self.place.tick < tick {
            (self.place, self.is_located) = (Place::live(route.region, tick), true);
        }
    }

    /// It has left before a pinned copy was played. Copies take longer than we thought, as behind a backlog.
    pub fn on_escape(&mut self) {
        self.trip_ticks = None;
    }

    pub fn on_awaited(&mut self, region: RegionId, pin: Tick, tick: Tick) {
        self.trip_ticks = Some(tick.since(pin).min(RESTLESS_TICKS));
        // It has left unseen. A search must tell whether it is coming back.
        if self.holder() == Some(region) && self.place.tick < tick {
            self.on_slip(tick);
            self.on_gone_from(region);
        }
    }

    pub fn on_answer(&mut self, tick: Tick) {
        (self.misses, self.progress) = (0, self.progress.max(tick));
    }

    /// Notes that a run was turned away. Its first copy was for the stay that began before `pin`.
    pub fn on_obstacle(
        &mut self,
        why: Obstacle,
        (route, pin): (Route, Tick),
        tick: Tick,
        send: u64,
    ) {
        if self.misses <= PROMPT_TRIES || why == Obstacle::Busy {
            self.progress = self.progress.max(tick);
        }
        let is_news = self.place.region == route.region
            && (self.place.tick < pin || self.misses >= PROMPT_TRIES);
        // No notice shows a rider leave, so this may be all that we hear of a stay's end.
        let has_left = self.holder() == Some(route.region) && self.place.tick < tick;
        match why {
            Obstacle::Missed if route.awaits.is_some() => {
                if self.place.source().is_some() {
                    self.is_located = false;
                } else {
                    self.moves = 0;
                    self.refusal.take_if(|it| *it == route);
                }
                return;
            }
            // It has been away and is back. A notice would have shown any arrival but that after a refusal.
            Obstacle::Missed if has_left && self.place.tick < pin => {
                self.refusal = self.refusal.or(Some(Route::from_any_side(route.region)));
                return self.on_slip(tick);
            }
            Obstacle::Missed if self.holder() == Some(route.region) => self.on_slip(tick),
            Obstacle::Crossing(to) if is_news || has_left => {
                self.is_located = false;
                return self.on_move(self.place.crossing(route.region, to), tick);
            }
            Obstacle::NotHere if is_news => {
                // After a quick copy, the search is in time to show that crossing, and would count it again.
                if has_left && tick.since(pin) > PROMPT_TRIES {
                    self.on_slip(tick);
                }
                (self.place.basis, self.is_located) = (Basis::Guess, false);
            }
            _ => {}
        }
        self.back_off(send);
    }

    /// The entity that had this id in `region` has been retired, and may have been a forgery.
    pub fn on_gone_from(&mut self, region: RegionId) {
        if self.place.region == region {
            (self.place.basis, self.is_located) = (Basis::Guess, false);
        }
    }

    /// An answer shows that it has left a stay whose end no notice has shown, as a rider does.
    fn on_slip(&mut self, tick: Tick) {
        self.has_slipped = true;
        (self.moves, self.moved_at) = (self.moves.saturating_add(1), self.moved_at.max(tick));
    }

    fn on_move(&mut self, place: Place, tick: Tick) {
        if std::mem::take(&mut self.has_given_up) {
            // It may never come that way again, so a pinned copy is tried before the next wait.
            (self.escapes, self.moves) = (self.escapes.saturating_add(1), 0);
        }
        if self.moved_at > Tick(0) {
            self.stay_ticks = tick.since(self.moved_at).max(self.stay_ticks - self.stay_ticks / 8);
        }
        (self.moves, self.moved_at) = (self.moves.saturating_add(1), tick);
        (self.misses, self.not_before, self.is_release_dated) = (0, 0, false);
        let way_in = Route { region: place.region, awaits: place.source() };
        let way_back = place.source().map(|region| Route { region, awaits: Some(place.region) });
        if self.refusal != way_back && self.refusal != place.source().map(Route::from_any_side) {
            self.forget_refusal();
        }
        self.disproved.take_if(|route| *route == way_in);
        self.lap.note(way_in);
        self.move_to(place);
    }

    fn on_entry(&mut self, place: Place) {
        // The mere word of a release may be of the last lap, or have outrun the notice of this arrival.
        let is_after_release = self.is_release_dated && place.tick > self.moved_at;
        if self.place.source() == Some(place.region) && is_after_release {
            self.refusal
                .get_or_insert(Route { region: place.region, awaits: Some(self.place.region) });
        } else if self.place.region != place.region || self.place.source().is_some() {
            self.forget_refusal();
        }
        self.move_to(place);
    }

    fn forget_refusal(&mut self) {
        self.disproved = self.refusal.take().or(self.disproved);
    }

    fn move_to(&mut self, place: Place) {
        (self.place, self.progress) = (place, self.progress.max(place.tick));
    }

    fn guess(&mut self, region: RegionId) {
        if self.holder() != Some(region) {
            self.place = Place { region, basis: Basis::Guess, ..self.place };
        }
        self.is_located = true;
    }

    fn back_off(&mut self, send: u64) {
        self.misses = self.misses.saturating_add(1);
        let pause = match self.misses.checked_sub(PROMPT_TRIES) {
            None => u64::from(!self.is_located),
            Some(late) => 2_u64.saturating_pow(late).min(PROBE_SENDS),
        };
        self.not_before = send + pause;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: RegionId = RegionId(0);
    const B: RegionId = RegionId(1);
    const C: RegionId = RegionId(2);
    const FROM_A: Route = Route { region: B, awaits: Some(A) };
    const BACK_FROM_C: Route = Route { region: B, awaits: Some(C) };

    #[test]
    fn an_entity_that_escapes_a_wait_is_sent_a_pinned_copy_before_it_is_awaited_again() {
        let mut pursuit = Pursuit::new(Place::live(A, Tick(1)), true);
        let cross = |pursuit: &mut Pursuit, from, to, tick| {
            pursuit.on_news(pursuit.place.after_release(from, to, Tick(tick)).unwrap(), 0);
            pursuit.on_news(pursuit.place.after_entry(to, Tick(tick + 1)).unwrap(), 0);
            pursuit.route(0, Tick(tick + 1))
        };
        cross(&mut pursuit, A, C, 10);
        assert_eq!(cross(&mut pursuit, C, B, 20), Some(BACK_FROM_C));
        pursuit.has_given_up = true;
        assert_eq!(cross(&mut pursuit, B, A, 30), Some(Route::to(A)));
        assert_eq!(cross(&mut pursuit, A, B, 32), Some(FROM_A));
    }

    #[test]
    fn another_queues_search_does_not_end_this_ones() {
        let mut pursuit = Pursuit::new(Place::live(A, Tick(1)), false);
        let near = pursuit.search(0).unwrap();
        let everywhere = pursuit.on_lead((near, Lead::Nothing), 0, true).unwrap();
        pursuit.on_lead((Reach::Among([B, B]), Lead::Nothing), 0, true);
        pursuit.on_lead((everywhere, Lead::Live(C, Tick(9))), 0, true);
        assert_eq!(pursuit.holder(), Some(C));
    }

    /// Its vehicle is back in A every other tick, so each copy is pinned to before the last arrival.
    #[test]
    fn a_rider_whose_releases_only_answers_show_is_awaited() {
        let mut pursuit = Pursuit::new(Place::live(A, Tick(1)), true);
        for arrived in [10, 12].map(Tick) {
            pursuit.on_news(pursuit.place.after_entry(A, arrived).unwrap(), 0);
            let copy = (Route::to(A), arrived.minus(1));
            pursuit.on_obstacle(Obstacle::Crossing(B), copy, arrived.next(), 0);
        }
        assert_eq!(pursuit.route(0, Tick(13)), Some(FROM_A));
    }

    #[test]
    fn a_quick_miss_and_the_word_of_its_release_are_one_crossing() {
        let mut pursuit = Pursuit::new(Place::live(A, Tick(1)), true);
        pursuit.on_obstacle(Obstacle::NotHere, (Route::to(A), Tick(38)), Tick(39), 0);
        let reach = pursuit.search(1).unwrap();
        pursuit.on_lead((reach, Lead::Released { source: A, to: B, tick: Tick(40) }), 1, true);
        assert_eq!(pursuit.route(2, Tick(40)), None);
    }

    /// A block has shown the release from A to B at tick 10. At tick 20, B says that it has sent it on to C.
    fn ahead_of_the_blocks() -> Pursuit {
        let mut pursuit = Pursuit::new(Place::live(A, Tick(1)), true);
        pursuit.on_news(pursuit.place.after_release(A, B, Tick(10)).unwrap(), 0);
        let reach = pursuit.search(10).unwrap();
        pursuit.on_lead((reach, Lead::Released { source: B, to: C, tick: Tick(20) }), 10, true);
        pursuit
    }

    fn stays_in_b(pursuit: &mut Pursuit, entered: u32, released: u32) {
        pursuit.on_news(pursuit.place.after_entry(B, Tick(entered)).unwrap(), 11);
        pursuit.on_news(pursuit.place.after_release(B, C, Tick(released)).unwrap(), 11);
    }

    /// B had released it already, or else remembered that from the last lap.
    #[test]
    fn an_arrival_that_is_read_after_the_word_of_a_release_is_no_refusal() {
        for entered in [16, 21] {
            let (mut pursuit, released) = (ahead_of_the_blocks(), entered + 3);
            stays_in_b(&mut pursuit, entered, released);
            assert!(pursuit.may_come_by(FROM_A, Tick(released)));
            let onwards = Route { region: C, awaits: Some(B) };
            assert_eq!(pursuit.route(12, Tick(released)), Some(onwards));
        }
    }

    #[test]
    fn an_entry_after_the_block_of_its_release_is_a_refusal() {
        let mut pursuit = ahead_of_the_blocks();
        stays_in_b(&mut pursuit, 16, 19);
        stays_in_b(&mut pursuit, 21, 22);
        assert!(!pursuit.may_come_by(FROM_A, Tick(22)));
        assert_eq!(pursuit.route(12, Tick(22)), Some(BACK_FROM_C));
    }
}
