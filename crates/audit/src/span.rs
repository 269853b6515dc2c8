//! A range of ticks.

use std::collections::BTreeMap;

use baton_protocol::{Header, RegionId, Tick};
use borsh::{BorshDeserialize, BorshSerialize};

/// The ticks that lead from the state at `start` to that at `end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub start: Tick,
    pub end: Tick,
}

pub type Spans = BTreeMap<RegionId, Span>;

impl Span {
    /// It has no state, and shares none with any other.
    pub const NONE: Self = Self { start: Tick::NEVER, end: Tick(0) };
    pub const ALL: Self = Self { start: Tick(0), end: Tick::NEVER };

    /// One state, and no tick.
    pub fn at(tick: Tick) -> Self {
        Self { start: tick, end: tick }
    }

    /// It has a tick even if the header is forged.
    pub fn of(header: &Header) -> Self {
        let start = header.first_tick.minus(1);
        Self { start, end: header.last_tick.max(start.next()) }
    }

    /// Whether it has the state at this tick.
    pub fn has(self, tick: Tick) -> bool {
        (self.start..=self.end).contains(&tick)
    }

    pub fn is_none(self) -> bool {
        self.start > self.end
    }

    pub fn ticks(self) -> u32 {
        self.end.since(self.start)
    }

    pub fn shared_with(self, other: Self) -> Self {
        Self { start: self.start.max(other.start), end: self.end.min(other.end) }
    }

    /// Both, and all that lies between them.
    pub fn joined_with(self, other: Self) -> Self {
        Self { start: self.start.min(other.start), end: self.end.max(other.end) }
    }

    /// Joins it with the region's.
    pub(crate) fn add_to(self, spans: &mut Spans, region: RegionId) {
        spans.entry(region).and_modify(|it| *it = it.joined_with(self)).or_insert(self);
    }
}
