//! What a tick adds to its block's index.

use baton_protocol::*;

use super::Execution;
use crate::border::Border;

impl Execution<'_> {
    /// Says which refusals the counts will list, and returns them for each border. Every verdict of this tick
    /// must have been given.
    pub(super) fn list_refusals(&mut self) -> Option<Vec<Vec<u64>>> {
        let is_counted = self.index.is_some() && self.world.is_counted(self.now);
        let list = |border: &Border| {
            let (by, refused) = (border.state().neighbour, border.unacknowledged_refusals());
            if !refused.is_empty() {
                self.events.push(&Event::Unacknowledged { by, refusals: refused.len() as u32 });
            }
            refused
        };
        is_counted.then(|| self.state.borders.iter().map(list).collect())
    }

    /// This comes last, when the tick's releases are in their streams.
    pub(super) fn update_index(&mut self, refusals: Option<Vec<Vec<u64>>>) {
        let Some(index) = self.index else { return self.state.population.notes.clear() };
        index.end_tick(self.state, self.now);
        self.state.population.sweep(self.world, self.now);
        let Some(refusals) = refusals else { return };
        let set_aside = self.state.set_aside.iter().map(|copy| &copy.entity);
        let borders = self.state.borders.iter().zip(refusals);
        let counts = SquareCounts {
            tick: self.now,
            squares: self.state.population.squares_with(set_aside),
            borders: borders.map(|(border, refused)| self.count(border, refused)).collect(),
        };
        if let Some(index) = self.index {
            index.counts = Some(counts.into());
        }
    }

    fn count(&self, border: &Border, refused: Vec<u64>) -> BorderCounts {
        let (squares, tick_hz) = (Squares::of(self.bounds), self.world.tick_hz());
        let count = |(released, release): (Tick, &Release)| {
            let Entity { motion, kind, .. } = release.traveller.entity;
            let stops = motion.reached(released, self.bounds, tick_hz).min(self.now);
            let square = squares.at(motion.position(stops, tick_hz));
            OpenRelease { square, kind, riders: release.riders.len() as u16 }
        };
        let (settled, judged) = border.settled_and_judged();
        BorderCounts { settled, open: border.open_releases().map(count).collect(), judged, refused }
    }
}
