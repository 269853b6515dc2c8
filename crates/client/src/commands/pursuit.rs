//! Deciding where one queue's commands go next: whether to search for their entity first, and
//! when to try again. Its [`Chase`] says whether they wait there.

use baton_protocol::{Obstacle, RegionId, Tick};

use super::{
    chase::Chase,
    places::{Basis, Place},
    queue::{Outstanding, Route},
};
use crate::{
    locate::{Lead, Reach},
    tuning::{PROBE_SENDS, PROMPT_TRIES},
};

pub(super) struct Pursuit {
    pub place: Place,
    /// Whether a copy may go to the place without a search.
    is_located: bool,
    /// The search that is under way.
    search: Option<Search>,
    /// The tries and searches in a row that have led nowhere.
    misses: u32,
    /// The number of the first send in which to try or search again.
    pub not_before: u64,
    pub chase: Chase,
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
    pub fn new(place: Place, is_located: bool, began: Tick) -> Self {
        let (search, misses, not_before, progress) = Default::default();
        let chase = Chase::new(place.region, began);
        Self { place, is_located, search, misses, not_before, chase, progress }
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

    /// Where a new run of copies may go in this send.
    pub fn route(&self, send: u64) -> Option<Route> {
        let may_go = self.is_located && send >= self.not_before;
        let waiting = self.chase.region.map(|region| Route { region, waits: true });
        waiting.or(may_go.then_some(Route::to(self.place.region)))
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
        let is_new = self.search.is_none();
        self.search.get_or_insert(Search::Near { is_rationed });
        is_new.then_some(Reach::Among([self.place.source().unwrap_or(region), region]))
    }

    fn search_everywhere(&mut self) -> Option<Reach> {
        self.search = Some(Search::Everywhere);
        Some(Reach::Everywhere)
    }

    /// Takes the result of a search, and says how to search on. `is_followed` says that the place's
    /// region has been read ever since the place's tick.
    pub fn on_lead(&mut self, lead: Lead, send: u64, is_followed: bool) -> Option<Reach> {
        let search = self.search.take()?;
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
                self.is_located = true;
                self.move_to(Place::live(region, tick));
            }
            Lead::Released { source, to, tick } => {
                self.is_located = false;
                if (self.place.source(), self.place.region) != (Some(source), to) {
                    // The further steps of an old trail are no sign that the entity is restless now.
                    if self.misses == 0 && self.place.source().is_some() {
                        self.chase.forget_crossings();
                    }
                    self.on_move(self.place.crossing(source, to), tick);
                } else if is_near && !is_frozen && self.misses % PROMPT_TRIES == 1 {
                    // The destination may have passed it on, and forgotten that.
                    return self.search_everywhere();
                } else {
                    self.back_off(send);
                }
            }
            // The search for those that really are in a stalled region must wait for its ration.
            Lead::Silence if search == (Search::Near { is_rationed: false }) => {
                self.is_located = true;
            }
            Lead::Nothing | Lead::Silence | Lead::Rumour(_) | Lead::Retired(_) if is_near => {
                return self.search_everywhere();
            }
            // Only a copy gets a certified answer, such as that the id was never issued.
            Lead::Rumour(region) | Lead::Retired(region) => self.guess(region),
            Lead::Nothing | Lead::Silence => self.guess(self.place.region),
        }
        None
    }

    /// Takes a place that a block has shown, or that the caller has hinted at.
    pub fn on_news(&mut self, place: Place, send: u64) {
        (self.is_located, self.search) = (place.is_live(), None);
        if place.is_live() {
            self.move_to(place);
            (self.misses, self.not_before) = (0, 0);
        } else {
            self.on_move(place, place.tick);
            // A handoff takes a tick, and the blocks that are being read will show its end.
            if let Basis::Released { .. } = place.basis {
                self.not_before = send + u64::from(PROMPT_TRIES);
            }
        }
    }

    /// Notes a final answer that only the entity's owner can give.
    pub fn on_caught(&mut self, region: RegionId, tick: Tick) {
        if !self.place.is_live() && self.place.tick < tick {
            (self.place, self.is_located) = (Place::live(region, tick), true);
        }
    }

    pub fn on_answer(&mut self, copy: Outstanding, tick: Tick) {
        self.chase.on_answer(true, copy.trip_ticks(tick), tick);
        (self.misses, self.progress) = (0, self.progress.max(tick));
    }

    /// Notes that a run was turned away.
    pub fn on_obstacle(
        &mut self,
        why: Obstacle,
        (route, copy): (Route, Outstanding),
        tick: Tick,
        send: u64,
    ) {
        if self.misses <= PROMPT_TRIES || why == Obstacle::Busy {
            self.progress = self.progress.max(tick);
        }
        let is_news = self.place.region == route.region
            && (self.place.tick < copy.pin || self.misses >= PROMPT_TRIES);
        self.chase.on_answer(false, copy.trip_ticks(tick), tick);
        match why {
            Obstacle::Missed if route.waits => return,
            Obstacle::Crossing(to) if is_news => {
                self.is_located = false;
                return self.on_move(self.place.crossing(route.region, to), tick);
            }
            Obstacle::NotHere if is_news => {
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

    fn on_move(&mut self, place: Place, tick: Tick) {
        // A search, an answer and a block may each tell of the same crossing.
        if let Some(source) = place.source().filter(|it| self.place.source() != Some(*it)) {
            self.chase.on_crossing(source, place.region, tick);
        }
        (self.misses, self.not_before) = (0, 0);
        self.move_to(place);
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
