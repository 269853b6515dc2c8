//! One replica's log, of which any row of flushes before the last may rot.
//!
//! A start that finds such damage keeps its votes only if a later segment has restated the fence, and
//! three heights have begun since. It must then know all that it would have known from the whole log.

use stateright::{Model, Property};

pub const NOTHING_LOST: &str = "a log that keeps its votes has lost none that matters, nor a fence";
pub const KEPT: &str = "a damaged log keeps its votes";

const FLUSHES_MAX: usize = 8;

#[derive(Clone, Copy, Debug)]
pub struct Rot {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    TwoHeightsAreEnough,
    NoLaterSegment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Flush {
    Vote {
        height: u8,
    },
    /// A prevote for the next height, which does not begin it.
    Ahead {
        height: u8,
    },
    Fence(u8),
    /// It is the first of a segment, and restates the fence.
    Segment(u8),
}

/// What a start reads from a log.
#[derive(Default, PartialEq, Eq)]
struct Memory {
    fence: u8,
    /// It never votes below this height.
    height: u8,
    /// The height of each vote, from that one up.
    votes: Vec<u8>,
}

impl Memory {
    fn of<'a>(log: impl IntoIterator<Item = &'a Flush>) -> Self {
        let mut memory = Self::default();
        log.into_iter().for_each(|flush| _ = memory.read(*flush));
        memory
    }

    /// Returns whether a height seems to begin here.
    fn read(&mut self, flush: Flush) -> bool {
        let before = self.height;
        match flush {
            Flush::Vote { height } => {
                self.height = height;
                self.votes.push(height);
                self.votes.retain(|it| *it >= height);
            }
            Flush::Ahead { height } => self.votes.push(height),
            Flush::Fence(fence) | Flush::Segment(fence) => self.fence = fence,
        }
        self.height > before
    }
}

impl Rot {
    /// What a start remembers, for each damage after which it keeps its votes.
    fn kept(&self, log: &[Flush]) -> impl Iterator<Item = Memory> {
        let rows = (1..log.len()).flat_map(|end| (0..end).map(move |start| (start, end)));
        rows.filter_map(|(start, end)| {
            let (mut memory, after) = (Memory::of(&log[..start]), &log[end..]);
            let begun = after.iter().filter(|flush| memory.read(**flush)).count();
            let is_restated = after[1..].iter().any(|it| matches!(it, Flush::Segment(_)));
            let needed = if self.flaw == Some(Flaw::TwoHeightsAreEnough) { 2 } else { 3 };
            (begun >= needed && (is_restated || self.flaw == Some(Flaw::NoLaterSegment)))
                .then_some(memory)
        })
    }
}

impl Model for Rot {
    type State = Vec<Flush>;
    type Action = Flush;

    fn init_states(&self) -> Vec<Self::State> {
        vec![Vec::new()]
    }

    fn actions(&self, log: &Self::State, flushes: &mut Vec<Flush>) {
        let Memory { fence, height, .. } = Memory::of(log);
        flushes.extend([height, height + 1].map(|height| Flush::Vote { height }));
        flushes.push(Flush::Ahead { height: height + 1 });
        flushes.extend([Flush::Fence(fence + 1), Flush::Segment(fence)]);
    }

    fn next_state(&self, log: &Self::State, flush: Flush) -> Option<Self::State> {
        (log.len() < FLUSHES_MAX).then(|| [&log[..], &[flush]].concat())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOTHING_LOST, |model, log| {
                model.kept(log).all(|memory| memory == Memory::of(log))
            }),
            Property::<Self>::sometimes(KEPT, |model, log| model.kept(log).next().is_some()),
        ]
    }
}
