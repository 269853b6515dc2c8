//! A chunk is some entries that are packed, written and read together. These types say what is in
//! one. Those that are stored may only gain variants.

use baton_protocol::{RegionId, Tick};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Span, Spans};

/// A recording is read one of these at a time, for all of its regions.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Window(u32);

impl Window {
    const TICKS: u32 = 64;

    pub fn of(tick: Tick) -> Self {
        Self(tick.0 / Self::TICKS)
    }

    pub fn first_tick(self) -> Tick {
        Tick(self.0.saturating_mul(Self::TICKS))
    }

    pub fn last_tick(self) -> Tick {
        self.first_tick().plus(Self::TICKS - 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    /// What every reader needs first: amendments, schedules, evidence and the marks of gaps.
    Notes,
    /// A genesis or a checkpoint.
    State(RegionId, Tick),
    /// Blocks whose last ticks are in this window.
    Blocks(Window),
    /// What clients sent and were told while the newest block was in this window.
    Clients(Window),
}

impl Subject {
    pub fn window(self) -> Option<Window> {
        match self {
            Self::Notes => None,
            Self::State(_, tick) => Some(Window::of(tick)),
            Self::Blocks(window) | Self::Clients(window) => Some(window),
        }
    }
}

/// What can be known of a chunk without unpacking it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Label {
    pub subject: Subject,
    pub blocks: Spans,
}

/// A line of a part's index.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    pub subject: Subject,
    /// Where it begins and ends in its file.
    pub start: u64,
    pub end: u64,
}

/// All the labels of a part, in brief.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Contents {
    /// No region has a gap within a part.
    pub blocks: Spans,
    /// The ticks of each region's first state and of its last.
    pub states: Spans,
    /// The first and the last.
    pub windows: Option<[Window; 2]>,
    pub has_notes: bool,
    pub has_clients: bool,
}

impl Contents {
    pub fn add(&mut self, Label { subject, blocks }: &Label) {
        blocks.iter().for_each(|(region, span)| span.add_to(&mut self.blocks, *region));
        if let Subject::State(region, tick) = *subject {
            Span::at(tick).add_to(&mut self.states, region);
        }
        self.has_clients |= matches!(subject, Subject::Clients(_));
        let Some(window) = subject.window() else { return self.has_notes = true };
        let [first, last] = self.windows.unwrap_or([window; 2]);
        self.windows = Some([first.min(window), last.max(window)]);
    }
}

/// The whole chunks of a file.
#[derive(Default)]
pub struct Scan {
    pub contents: Contents,
    pub chunks: Vec<Chunk>,
}

impl Scan {
    pub fn add(&mut self, label: &Label, start: u64, end: u64) {
        self.contents.add(label);
        self.chunks.push(Chunk { subject: label.subject, start, end });
    }
}

/// What follows the last of them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    Finished,
    /// Its recorder crashed, or is still at work. See [`Recording::unread_bytes`](super::Recording::unread_bytes).
    Cut {
        unread_bytes: u64,
    },
    /// More was synced, but it can be read only up to this byte.
    Damaged(u64),
}
