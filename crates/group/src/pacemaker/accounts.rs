//! What each seat's leadership has cost the crew, as one server sees it.
//!
//! Every height is charged to its leader for how late it was, whatever the cause. Nobody can tell a slow
//! leader from a slow network, and any excuse for an honest leader would serve a liar too. So there is
//! none but a bet that we have seen lost, and a leader that is over budget only has to hand over, which is cheap.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use baton_protocol::Seat;

use crate::tuning::{
    BUDGET_HEIGHTS, FAILED_ROUND_COSTS, HICCUPS_OF_BUDGET, LATENESS_MAX, OMISSION_COSTS, REPAYMENT,
    TOTALS_FADE, USUAL_OF_HEIGHTS, USUAL_TICK,
};

pub(super) struct Accounts {
    least_budget: Duration,
    /// The longest that our own server has lately been held up.
    hiccup: Duration,
    /// The seat that named the leader, during the leader's first height. It can make that height late, or
    /// fail, by keeping its own block from the heir. So it pays half as much as the heir does.
    namer: Option<Seat>,
    /// What each seat has lately been charged. The cheapest is given the lead, so a seat that has led badly
    /// does not lead again until another has cost as much.
    totals: BTreeMap<Seat, Duration>,
    /// What the last heights have cost, newest first.
    recent: VecDeque<Duration>,
    /// Their median. It cannot grow within a term, or a leader could raise its own budget.
    usual: Duration,
    /// What the present leader has been charged, and has yet to work off.
    owed: Duration,
    /// How late the present height is, as far as we know.
    late: Duration,
    has_forfeited: bool,
}

impl Accounts {
    pub fn new(least_budget: Duration) -> Self {
        let (hiccup, namer, totals, usual, owed, late, has_forfeited) = Default::default();
        let recent = [Duration::ZERO; USUAL_OF_HEIGHTS].into();
        Self { least_budget, hiccup, namer, totals, recent, usual, owed, late, has_forfeited }
    }

    /// If every leader is late, each gets some heights before the next is tried. And a leader probably has
    /// the same hiccups as we do.
    fn budget(&self) -> Duration {
        self.least_budget + HICCUPS_OF_BUDGET * self.hiccup + BUDGET_HEIGHTS * self.usual
    }

    pub fn note_hiccup(&mut self, hiccup: Duration) {
        self.hiccup = hiccup;
    }

    /// How late the present height may be before the leader is over budget.
    pub fn left(&self) -> Duration {
        if self.has_forfeited { Duration::ZERO } else { self.budget().saturating_sub(self.owed) }
    }

    pub fn is_over_budget(&self) -> bool {
        self.late >= self.left()
    }

    /// A height can be late in several ways at once, and is charged for the worst.
    pub fn note_lateness(&mut self, late: Duration) {
        self.late = self.late.max(late);
    }

    /// The present height costs the leader its whole budget, however large that is.
    pub fn forfeit(&mut self) {
        self.has_forfeited = true;
    }

    /// Nothing that has happened at the present height is held against the leader, or whoever named it.
    pub fn excuse(&mut self) {
        (self.late, self.has_forfeited) = (Duration::ZERO, false);
    }

    /// The leader has let its round fail.
    pub fn charge_fall(&mut self, leader: Seat) {
        self.forfeit();
        self.charge_failure(leader);
        self.charge_namer(FAILED_ROUND_COSTS);
    }

    /// This seat has let its round fail.
    pub fn charge_failure(&mut self, seat: Seat) {
        self.add(seat, FAILED_ROUND_COSTS);
    }

    /// This seat has left a batch out of the one block of its term.
    pub fn charge_omission(&mut self, seat: Seat) {
        self.add(seat, OMISSION_COSTS);
    }

    /// Ends a height whose first and last ticks were due so far apart. All of them have been late.
    pub fn charge(&mut self, leader: Seat, span: Duration) {
        let ticks = 1 + (span.min(LATENESS_MAX).as_millis() / USUAL_TICK.as_millis()) as u32;
        let late = mem::take(&mut self.late).min(LATENESS_MAX) * ticks;
        let has_forfeited = mem::take(&mut self.has_forfeited);
        let cost = if has_forfeited { late.max(self.budget()) } else { late };
        self.recent.pop_back();
        self.recent.push_front(late);
        self.usual = self.usual.min(self.median());
        self.add(leader, cost);
        self.charge_namer(late);
        self.namer = None;
        self.totals.values_mut().for_each(|total| *total -= *total / TOTALS_FADE);
        self.owed = match cost {
            _ if has_forfeited => self.budget(),
            Duration::ZERO => self.owed.saturating_sub(REPAYMENT),
            _ => (self.owed + cost).min(self.budget()),
        };
    }

    fn charge_namer(&mut self, heirs_cost: Duration) {
        self.namer.into_iter().for_each(|namer| self.add(namer, heirs_cost / 2));
    }

    fn add(&mut self, seat: Seat, cost: Duration) {
        *self.totals.entry(seat).or_default() += cost;
    }

    /// The new leader has a `namer`, unless a round has failed.
    pub fn begin_term(&mut self, namer: Option<Seat>) {
        (self.namer, self.usual, self.owed) = (namer, self.median(), Duration::ZERO);
    }

    pub fn total(&self, seat: Seat) -> Duration {
        self.totals.get(&seat).copied().unwrap_or_default()
    }

    fn median(&self) -> Duration {
        let mut costs: [_; USUAL_OF_HEIGHTS] = std::array::from_fn(|index| self.recent[index]);
        *costs.select_nth_unstable(USUAL_OF_HEIGHTS / 2).1
    }
}
