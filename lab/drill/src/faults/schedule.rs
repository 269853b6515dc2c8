//! A scenario's faults in order of time.

use std::collections::{BTreeSet, VecDeque};

use baton_protocol::{RegionId, ServerId};

use super::{Cast, Episode};
use crate::{Stage, measure::Window, scenario::Fault};

/// Undoings sort first, so that faults that follow each other directly do not overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cue {
    Undo(usize),
    Start(usize),
}

pub struct Schedule<'a> {
    stage: &'a Stage,
    /// The scenario's, and then any that were added.
    faults: Vec<Fault>,
    cast: Cast,
    cues: VecDeque<(i64, Cue)>,
    episodes: Vec<Episode>,
}

impl<'a> Schedule<'a> {
    /// Leaves out the faults that are over by `from_us`.
    pub fn new(stage: &'a Stage, from_us: i64) -> Self {
        let mut cues = Vec::new();
        for (n, fault) in stage.scenario.faults.iter().enumerate() {
            let window = stage.window(stage.scenario.span(fault.at_s, fault.for_s));
            if window.end_us > from_us {
                cues.extend([(window.start_us, Cue::Start(n)), (window.end_us, Cue::Undo(n))]);
            }
        }
        cues.sort();
        let (faults, cast) = (stage.scenario.faults.clone(), stage.cast.clone());
        Self { stage, faults, cast, cues: cues.into(), episodes: Vec::new() }
    }

    /// A fault that the scenario does not have. `window` takes the place of its own times.
    pub fn add(&mut self, fault: Fault, who: Option<BTreeSet<ServerId>>, window: Window) {
        let n = self.faults.len();
        self.faults.push(fault);
        self.cast.push(who);
        self.cues.extend([(window.start_us, Cue::Start(n)), (window.end_us, Cue::Undo(n))]);
        self.cues.make_contiguous().sort();
    }

    pub fn fault_count(&self) -> usize {
        self.faults.len()
    }

    pub fn next_due_us(&self) -> Option<i64> {
        self.cues.front().map(|(due_us, _)| *due_us)
    }

    /// Takes the next moment's cues if they are due, and returns them. One moment at a time, so
    /// that a runner that is late still plays a short fault before it undoes it.
    pub fn advance(&mut self, now_us: i64, leader_of: impl Fn(RegionId) -> ServerId) -> Vec<Cue> {
        let moment_us = self.next_due_us().map_or(now_us, |due_us| due_us.min(now_us));
        let due = self.cues.partition_point(|(due_us, _)| *due_us <= moment_us);
        let cues: Vec<_> = self.cues.drain(..due).map(|(_, cue)| cue).collect();
        for cue in &cues {
            match *cue {
                Cue::Start(number) => {
                    let fault = self.faults[number].clone();
                    let target = fault.who.region().map(|cell| self.stage.map.region(cell));
                    let leader = || target.map(&leader_of).into_iter().collect();
                    let mut who = self.cast[number].clone().unwrap_or_else(leader);
                    // A newcomer's amendment may be late, or have been refused.
                    who.retain(|server| {
                        server.index() < self.stage.world.edition().servers().len()
                    });
                    let window = Window { start_us: now_us, end_us: i64::MAX };
                    self.episodes.push(Episode { number, fault, who, target, window });
                    self.episodes.sort_by_key(|episode| episode.number);
                }
                Cue::Undo(number) => {
                    let undone = self.episodes.iter_mut().filter(|e| e.number == number);
                    undone.for_each(|episode| episode.window.end_us = now_us);
                }
            }
        }
        cues
    }

    /// The fault of a cue that has been taken.
    pub fn episode(&self, (Cue::Start(number) | Cue::Undo(number)): Cue) -> &Episode {
        self.episodes.iter().find(|episode| episode.number == number).expect("it has started")
    }

    /// The faults that have started, in the scenario's order.
    pub fn episodes(&self) -> &[Episode] {
        &self.episodes
    }

    /// The faults that have started and are not undone.
    pub fn on(&self) -> Vec<&Episode> {
        self.episodes.iter().filter(|episode| episode.window.end_us == i64::MAX).collect()
    }
}
