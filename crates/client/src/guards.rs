//! What a write's [`Guard`] may say: only what had been certified while its caller still waited for it.
//!
//! A region refuses a write if another has been made since. The client asks again once it has heard from the
//! caller after that refusal. A live caller is soon heard from, and a dead one never is.

use std::collections::VecDeque;

use baton_protocol::{ClientId, Guard, Header, RegionId, Tick, World, WriterId};

/// The most that is remembered of one region's progress.
const STEPS_MAX: usize = 32;

/// A moment in a session's life: it had then verified so many blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Heard(pub u64);

/// For whom a write is made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Caller {
    /// One that cannot be heard from. Its write applies over whatever has come before it.
    #[default]
    Bare,
    /// The session's own program, which waits for the write until it abandons it.
    Local,
    /// Another program, which is known to have waited for it until it was [`heard`](crate::Session::hear).
    Remote { writer: WriterId, heard: Heard },
    /// One that writes back what it has read at tick `since`. Its command ends as
    /// [`Error::WrittenSince`](crate::Error::WrittenSince) if it is refused, so that it can read again.
    /// It then gives the tick of its first reading too, which earns it a turn.
    Reader { since: Tick, first_read: Option<Tick> },
}

impl Caller {
    pub fn remote_writer(self) -> Option<WriterId> {
        if let Self::Remote { writer, .. } = self { Some(writer) } else { None }
    }

    /// Whether its write, which has come after the other's, cannot be one that was given up before that was made.
    pub(crate) fn may_follow(self, other: Self) -> bool {
        match (self, other) {
            (Self::Remote { writer, heard }, Self::Remote { writer: its, heard: then }) => {
                writer == its || heard > then
            }
            (Self::Remote { .. }, _) => false,
            _ => true,
        }
    }

    pub(crate) fn is_heard_since(self, moment: Heard) -> bool {
        match self {
            Self::Bare | Self::Local => true,
            Self::Remote { heard, .. } => heard >= moment,
            Self::Reader { .. } => false,
        }
    }

    /// Says whether that is news, which it need not be: it may come out of order.
    pub fn hear(&mut self, writer: WriterId, heard: Heard) -> bool {
        let is_news = matches!(*self, Self::Remote { heard: last, .. } if last < heard);
        if is_news {
            *self = Self::Remote { writer, heard };
        }
        is_news
    }
}

/// That a write has been overtaken.
#[derive(Clone, Copy)]
pub(crate) struct Refusal {
    pub first: Tick,
    pub last: Tick,
    /// When the session learnt of the last.
    pub known: Heard,
}

/// How far each region had got, at each moment of a session.
pub(crate) struct Knowledge {
    own: WriterId,
    now: Heard,
    /// By region, from the oldest. The older they are, the more are left out.
    steps: Vec<VecDeque<(Heard, Tick)>>,
    genesis: Tick,
}

impl Knowledge {
    pub fn new(world: &World, client: ClientId) -> Self {
        let steps = vec![VecDeque::new(); world.regions().len()];
        Self { own: client.0.into(), now: Heard(0), steps, genesis: world.first_tick() }
    }

    pub fn now(&self) -> Heard {
        self.now
    }

    pub fn learn(&mut self, header: &Header) {
        self.now.0 += 1;
        let steps = &mut self.steps[header.region.index()];
        if steps.back().is_some_and(|(_, tick)| *tick >= header.last_tick) {
            return;
        }
        if steps.len() == STEPS_MAX {
            let mut places = 0..;
            steps.retain(|_| places.next().is_some_and(|it| it % 2 == 0 || it >= STEPS_MAX / 2));
        }
        steps.push_back((self.now, header.last_tick));
    }

    /// A tick that the region had certified by then.
    fn reached(&self, region: RegionId, by: Heard) -> Tick {
        let step = self.steps[region.index()].iter().rfind(|(heard, _)| *heard <= by);
        step.map_or(self.genesis, |(_, tick)| *tick)
    }

    /// Notes the refusal that has just been read.
    pub fn refusal(&self, tick: Tick, first: Option<Tick>) -> Refusal {
        Refusal { first: first.unwrap_or(tick), last: tick, known: self.now }
    }

    /// The caller as it stands if nothing more is heard of it.
    pub fn departed(&self, caller: Caller) -> Caller {
        match caller {
            Caller::Local => Caller::Remote { writer: self.own, heard: self.now },
            other => other,
        }
    }

    /// For a copy that goes to this region.
    pub fn guard(
        &self,
        caller: Caller,
        refusal: Option<Refusal>,
        region: RegionId,
    ) -> Option<Guard> {
        let first_refused = refusal.map(|it| it.first);
        let (writer, heard) = match caller {
            // It waits for a turn as any other does, and nothing else overtakes it.
            Caller::Bare => {
                let guard = Guard { since: Tick::NEVER, first_refused, ..Guard::default() };
                return refusal.map(|_| guard);
            }
            Caller::Reader { since, first_read: first_refused } => {
                return Some(Guard { since, first_refused, ..Guard::default() });
            }
            Caller::Local => (self.own, self.now),
            Caller::Remote { writer, heard } => (writer, heard),
        };
        let since = refusal.filter(|it| it.known <= heard).map_or(Tick(0), |it| it.last);
        Some(Guard {
            writer: Some(writer),
            here: self.reached(region, heard),
            since,
            first_refused,
        })
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{EditionId, testing::Fixture};

    use super::*;

    #[test]
    fn a_region_is_never_taken_to_have_been_further_than_it_was_and_lately_exactly() {
        let (region, world) = (RegionId(0), Fixture::grid(1, 1, 1).world);
        let mut knowledge = Knowledge::new(&world, ClientId(1));
        let header = Fixture::header(EditionId::FIRST, region, 1);
        (1..=1_000)
            .for_each(|it| knowledge.learn(&Header { last_tick: Tick(it), ..header.clone() }));
        let reached = |then: u32| knowledge.reached(region, Heard(then.into())).0;
        assert!((1..=1_000).all(|then| (1..=then).contains(&reached(then))));
        assert!((985..=1_000).all(|then| reached(then) == then));
        assert!(knowledge.steps[0].len() <= STEPS_MAX);
    }
}
