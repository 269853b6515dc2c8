//! The handoff rules H1-H6 of `lab/spec/region.md`, among three regions that all touch.
//!
//! A region is one correct machine with its own clock. A stream keeps all that was ever certified,
//! and the network may offer any item of it at any time, again or never: that is loss, delay,
//! reordering, duplication and replay. A tick is atomic, but taken in small steps.

mod state;

use stateright::{Model, Property};

use state::{Item, Open, Place, REGIONS, Turn, Word};
pub use state::{State, Verdict};

pub const ONE_OWNER: &str = "each entity has exactly one owner at every tick";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// H2: a release is judged at a tick that is not later than its own.
    EarlyVerdict,
    /// H2: an item that was consumed is consumed again.
    Replay,
    /// H2: an item is consumed before the one ahead of it.
    Gap,
    /// H3: a verdict settles at a tick that is not later than its own.
    EarlySettle,
    /// H4: the source takes back a release that has been open too long.
    RefundOnTimeout,
    /// H6: a snapshot lists every frozen copy under the source.
    FrozenAlwaysCounts,
    /// H6: a snapshot lists live entities only.
    FrozenNeverCounts,
}

#[derive(Clone, Copy, Debug)]
pub struct Handoff {
    /// One or two, all born in region 0.
    pub entities: usize,
    pub ticks: u8,
    /// H5: a border has no room with this many releases open, or with one this old.
    pub open_releases: usize,
    pub open_ticks: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Begin { region: usize },
    Judge { from: usize, index: usize, verdict: Verdict },
    Settle { from: usize, index: usize },
    Refund,
    Reach { entity: usize, to: usize },
    Commit,
}

impl Handoff {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// H2 and H3: whether `region`, in the tick that it has begun, takes the item on offer.
    fn takes(&self, state: &State, region: usize, from: usize, index: usize) -> bool {
        let stream = &state.streams[from][region];
        let item = stream.items[index];
        let next = usize::from(stream.consumed);
        let in_order = index == next
            || self.has(Flaw::Gap) && index > next
            || self.has(Flaw::Replay) && index < next && !state.replayed;
        let early = match item.word {
            Word::Release { .. } => Flaw::EarlyVerdict,
            Word::Verdict(_) => Flaw::EarlySettle,
        };
        in_order && (item.tick < state.regions[region].tick || self.has(early))
    }

    fn batch_steps(&self, state: &State, region: usize, steps: &mut Vec<Step>) {
        for from in 0..REGIONS {
            let offered = state.streams[from][region].items.iter().enumerate();
            for (index, item) in offered.filter(|(at, _)| self.takes(state, region, from, *at)) {
                let Word::Release { entity } = item.word else {
                    steps.push(Step::Settle { from, index });
                    continue;
                };
                steps.push(Step::Judge { from, index, verdict: Verdict::Refuse });
                if state.regions[region].now.places[usize::from(entity)] == Place::Absent {
                    steps.push(Step::Judge { from, index, verdict: Verdict::Accept });
                }
            }
        }
        let here = &state.regions[region];
        let overdue = here.now.open.first().is_some_and(|open| self.is_old(open, here.tick));
        if overdue && self.has(Flaw::RefundOnTimeout) {
            steps.push(Step::Refund);
        }
    }

    fn is_old(&self, open: &Open, now: u8) -> bool {
        now - open.tick >= self.open_ticks
    }

    /// H1 and H5.
    fn reach(&self, state: &mut State, region: usize, entity: usize, to: usize) {
        let here = &mut state.regions[region];
        let tick = here.tick;
        let open = || here.now.open.iter().filter(|open| usize::from(open.to) == to);
        if open().count() >= self.open_releases || open().any(|open| self.is_old(open, tick)) {
            here.now.places[entity] = Place::Held;
            return;
        }
        here.now.places[entity] = Place::Absent;
        let (stream, entity) = (&mut state.streams[region][to], entity as u8);
        here.now.open.push(Open { to: to as u8, number: stream.releases(), entity, tick });
        stream.items.push(Item { tick, word: Word::Release { entity } });
    }

    /// H6: the owners of `entity` at the newest tick that every region has committed. That tick
    /// rises by one at a time, so an invariant on it covers every tick.
    pub fn owners(&self, state: &State, entity: usize) -> usize {
        let tick = state.common_tick;
        let owned = state.regions.iter().enumerate().map(|(source, region)| {
            let then = &region.history[0];
            let frozen = then.open.iter().filter(|open| usize::from(open.entity) == entity);
            let kept = frozen.filter(|open| match self.flaw {
                Some(Flaw::FrozenAlwaysCounts) => true,
                Some(Flaw::FrozenNeverCounts) => false,
                _ => !state.streams[usize::from(open.to)][source].accepted(open.number, tick),
            });
            usize::from(then.places[entity] != Place::Absent) + kept.count()
        });
        owned.sum()
    }
}

impl Model for Handoff {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::genesis(self.entities)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let Some(Turn { region, woken, .. }) = state.turn else {
            let due = (0..REGIONS).filter(|&region| state.regions[region].tick < self.ticks);
            steps.extend(due.map(|region| Step::Begin { region }));
            return;
        };
        if woken == 0 {
            self.batch_steps(state, region, steps);
        }
        // A held entity may try either border, since it can be commanded to turn away.
        let places = state.regions[region].now.places;
        for entity in (woken..self.entities).filter(|&entity| places[entity] != Place::Absent) {
            let neighbours = (0..REGIONS).filter(|&to| to != region);
            steps.extend(neighbours.map(|to| Step::Reach { entity, to }));
        }
        steps.push(Step::Commit);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Begin { region } => state.begin(region),
            Step::Judge { from, index, verdict } => state.judge(from, index, verdict),
            Step::Settle { from, index } => state.settle(from, index),
            Step::Refund => state.close(0, Verdict::Refuse),
            Step::Reach { entity, to } => {
                let turn = state.turn();
                turn.woken = entity + 1;
                let region = turn.region;
                self.reach(&mut state, region, entity, to);
            }
            Step::Commit => state.commit(),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_OWNER, |model, state| {
                (0..model.entities).all(|entity| model.owners(state, entity) == 1)
            }),
            Property::<Self>::sometimes("an entity is held", |_, state| {
                state.regions.iter().any(|region| region.now.places.contains(&Place::Held))
            }),
            Property::<Self>::sometimes("a refused entity is live again", |_, state| {
                state.streams.iter().flatten().any(|stream| {
                    let consumed = &stream.items[..usize::from(stream.consumed)];
                    consumed.iter().any(|item| item.word == Word::Verdict(Verdict::Refuse))
                })
            }),
            Property::<Self>::sometimes("accepted and released in one tick", |_, state| {
                state.turn.is_some_and(|turn| {
                    turn.first_arrived && state.regions[turn.region].now.places[0] == Place::Absent
                })
            }),
            Property::<Self>::sometimes("A to B to C to A before any has settled", |_, state| {
                let unsettled = |region: usize| {
                    let mut open = state.regions[region].now.open.iter();
                    open.any(|open| open.entity == 0 && usize::from(open.to) == (region + 1) % 3)
                };
                state.regions[0].now.places[0] != Place::Absent && (0..REGIONS).all(unsettled)
            }),
            Property::<Self>::sometimes("one region ends before another begins", |model, state| {
                let at = |tick| state.regions.iter().any(|region| region.tick == tick);
                at(0) && at(model.ticks)
            }),
            Property::<Self>::sometimes("a handoff is settled by the last tick", |model, state| {
                let home = &state.regions[0].now;
                let gone = home.places[0] == Place::Absent && home.open.is_empty();
                gone && state.common_tick == model.ticks
            }),
        ]
    }
}
