//! One pass over a recording, which takes every order and stops now and then to count.

use anyhow::Result;
use baton_audit::{Progress, Span, Timeline, TimelineError};
use baton_gateway::LoggedOrder;
use baton_protocol::{Tick, World};

use super::{
    census::{Area, Census},
    order_book::{OrderBook, Orders},
};

/// The orders of so many ticks are in memory at once.
const TICKS_AT_ONCE: u32 = 16;
/// A plot has about a point for each pixel.
const COUNTS_MAX: u32 = 240;
const ROUND_SECONDS: [u32; 13] = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1_800, 3_600];

pub struct Reading {
    /// Those that could be read.
    pub ticks: Span,
    pub counted_every: u32,
    pub orders: Orders,
    pub areas: Vec<Area>,
    pub stopped: Option<String>,
}

struct Reader<'a> {
    book: OrderBook<'a>,
    census: Census<'a>,
    every: u32,
    reached: Tick,
}

impl Reading {
    /// An altered block ends the reading and not the report, whose audit then says what is wrong.
    pub fn of(
        timeline: &mut Timeline,
        ticks: Span,
        logged: Vec<LoggedOrder>,
        progress: &Progress,
    ) -> Result<Self> {
        let world = timeline.recording().world().clone();
        let mut stretches =
            Vec::from_iter(timeline.stretches().iter().map(|it| it.shared_with(ticks)));
        stretches.retain(|it| !it.is_none());
        let mut reader = Reader {
            book: OrderBook::new(&world, logged),
            census: Census::new(&world),
            every: interval(&world, stretches.iter().map(|it| it.ticks()).sum()),
            reached: ticks.start,
        };
        let show = |tick| progress(tick, ticks);
        let stopped = match stretches.iter().try_for_each(|it| reader.read(timeline, *it, show)) {
            Err(why @ TimelineError::Spoilt { .. }) => Some(why.to_string()),
            read => read.map(|()| None)?,
        };
        let ticks = Span { end: reader.reached, ..ticks };
        let (orders, areas) = (reader.book.close(ticks), reader.census.into_areas());
        Ok(Self { ticks, counted_every: reader.every, orders, areas, stopped })
    }
}

impl Reader<'_> {
    fn read(
        &mut self,
        timeline: &mut Timeline,
        stretch: Span,
        show: impl Fn(Tick),
    ) -> Result<(), TimelineError> {
        self.book.begin_stretch(&timeline.at(stretch.start)?.shapes());
        self.census.begin_stretch();
        self.reached = stretch.start;
        loop {
            let start = self.reached;
            if [stretch.start, stretch.end].contains(&start) || start.0.is_multiple_of(self.every) {
                self.census.count(start, timeline.at(start)?);
                self.book.note_total(start);
            }
            if start == stretch.end {
                return Ok(());
            }
            let end =
                start.plus(TICKS_AT_ONCE.min(self.every - start.0 % self.every)).min(stretch.end);
            let deeds = timeline.deeds(Span { start, end })?;
            deeds.orders.iter().for_each(|it| self.book.add(it));
            self.census.note_removals(&deeds.removals, timeline.at(end)?);
            self.reached = end;
            show(end);
        }
    }
}

/// In ticks.
fn interval(world: &World, recorded_ticks: u32) -> u32 {
    let least_s = (recorded_ticks / world.tick_hz()).div_ceil(COUNTS_MAX);
    let round_s = ROUND_SECONDS.into_iter().find(|it| *it >= least_s);
    round_s.unwrap_or(least_s.next_multiple_of(3_600)) * world.tick_hz()
}
