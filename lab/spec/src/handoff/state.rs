//! Three regions and the streams between them, and what consuming an item does to them.

use smallvec::{SmallVec, smallvec};

pub(super) const REGIONS: usize = 3;
const ENTITIES_MAX: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Verdict {
    Accept,
    Refuse,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Word {
    Release {
        entity: u8,
    },
    /// As on the wire, it names no release: it answers the next one in order.
    Verdict(Verdict),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Item {
    pub tick: u8,
    pub word: Word,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Stream {
    pub items: SmallVec<[Item; 5]>,
    /// The receiver's cursor.
    pub consumed: u8,
}

impl Stream {
    pub fn releases(&self) -> u8 {
        self.items.iter().filter(|item| matches!(item.word, Word::Release { .. })).count() as u8
    }

    /// Whether the sender accepted its neighbour's release `number` at or before `tick`.
    pub fn accepted(&self, number: u8, tick: u8) -> bool {
        let mut verdicts = self.items.iter().filter(|item| matches!(item.word, Word::Verdict(_)));
        let verdict = verdicts.nth(number.into());
        verdict.is_some_and(|item| item.tick <= tick && item.word == Word::Verdict(Verdict::Accept))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Place {
    #[default]
    Absent,
    Free,
    Held,
}

/// A frozen copy: a release that has not been settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Open {
    pub to: u8,
    pub number: u8,
    pub entity: u8,
    pub tick: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Holdings {
    pub places: [Place; ENTITIES_MAX],
    /// Oldest first.
    pub open: SmallVec<[Open; 4]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Region {
    /// The last tick that it has begun.
    pub tick: u8,
    pub now: Holdings,
    /// What it held after each committed tick, from the common tick on.
    pub history: SmallVec<[Holdings; 2]>,
}

/// The one tick that is under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Turn {
    pub region: usize,
    /// Entities wake in order of id, after all the batches. Those below this have had their turn.
    pub woken: usize,
    /// Whether entity 0 was accepted in this tick.
    pub first_arrived: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) regions: [Region; REGIONS],
    /// By sender, then receiver.
    pub(super) streams: [[Stream; REGIONS]; REGIONS],
    pub(super) turn: Option<Turn>,
    /// The newest tick that every region has committed.
    pub(super) common_tick: u8,
    /// A flawed region takes one replay at most, which keeps that search finite.
    pub(super) replayed: bool,
}

impl State {
    pub(super) fn genesis(entities: usize) -> Self {
        let regions = std::array::from_fn(|region| {
            let mut now = Holdings::default();
            if region == 0 {
                now.places[..entities].fill(Place::Free);
            }
            Region { tick: 0, history: smallvec![now.clone()], now }
        });
        Self { regions, streams: Default::default(), turn: None, common_tick: 0, replayed: false }
    }

    pub(super) fn turn(&mut self) -> &mut Turn {
        self.turn.as_mut().expect("steps are offered only within a tick")
    }

    pub(super) fn begin(&mut self, region: usize) {
        self.regions[region].tick += 1;
        self.turn = Some(Turn { region, woken: 0, first_arrived: false });
    }

    fn consume(&mut self, from: usize, index: usize) -> Word {
        let region = self.turn().region;
        let stream = &mut self.streams[from][region];
        self.replayed |= index < usize::from(stream.consumed);
        stream.consumed = stream.consumed.max(index as u8 + 1);
        stream.items[index].word
    }

    /// H2.
    pub(super) fn judge(&mut self, from: usize, index: usize, verdict: Verdict) {
        let region = self.turn().region;
        if let (Word::Release { entity }, Verdict::Accept) = (self.consume(from, index), verdict) {
            self.regions[region].now.places[usize::from(entity)] = Place::Free;
            self.turn().first_arrived |= entity == 0;
        }
        let item = Item { tick: self.regions[region].tick, word: Word::Verdict(verdict) };
        self.streams[region][from].items.push(item);
    }

    /// H3: a verdict settles the border's oldest open release, if there is one.
    pub(super) fn settle(&mut self, from: usize, index: usize) {
        let region = self.turn().region;
        let open = &self.regions[region].now.open;
        let oldest = open.iter().position(|open| usize::from(open.to) == from);
        if let (Word::Verdict(verdict), Some(oldest)) = (self.consume(from, index), oldest) {
            self.close(oldest, verdict);
        }
    }

    pub(super) fn close(&mut self, open: usize, verdict: Verdict) {
        let region = self.turn().region;
        let now = &mut self.regions[region].now;
        let entity = now.open.remove(open).entity;
        if verdict == Verdict::Refuse {
            now.places[usize::from(entity)] = Place::Free;
        }
    }

    pub(super) fn commit(&mut self) {
        let region = self.turn().region;
        let region = &mut self.regions[region];
        region.history.push(region.now.clone());
        self.turn = None;
        if self.regions.iter().all(|region| region.tick > self.common_tick) {
            self.advance_common_tick();
        }
    }

    /// No rule can tell apart the ticks at or before the common one on a stream, nor looks at
    /// holdings before it. Forgetting both merges states that have the same future.
    fn advance_common_tick(&mut self) {
        self.common_tick += 1;
        for region in &mut self.regions {
            region.history.remove(0);
        }
        for item in self.streams.iter_mut().flatten().flat_map(|stream| &mut stream.items) {
            item.tick = item.tick.max(self.common_tick);
        }
    }
}
