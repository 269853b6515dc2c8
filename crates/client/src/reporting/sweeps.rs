//! Freeing the keys whose entities are gone, once a home says that it has no room for another.
//!
//! A removal that a crash cuts short leaves such a key, and so does a retirement by id. Only the home's
//! checkpoint lists them, by their digests. Each gets a track that looks for its entity, and unbinds the
//! key if that is certified to be gone. New keys wait meanwhile.

use std::collections::BTreeMap;

use baton_protocol::{Binding, Checkpoint, Moment, Tick, World};

use super::{
    tracks::{Lane, Tracks},
    tuning::{SWEEP_FETCH_TIME, SWEEP_PATIENCE, SWEEP_REST},
};
use crate::fetch::{Fetches, Orderer};

enum Sweep {
    Wanted,
    Fetching,
    /// It is given up if as many keys are still left at that moment.
    Checking {
        left: usize,
        until: Moment,
    },
    /// Until then, a home that is full is believed.
    Resting {
        until: Moment,
    },
}

#[derive(Default)]
pub(super) struct Sweeps(BTreeMap<Lane, Sweep>);

impl Sweeps {
    /// A home has no room for another key. Returns whether it may soon have.
    pub fn on_full(&mut self, home: Lane) -> bool {
        self.0.entry(home).or_insert(Sweep::Wanted);
        self.is_on(home)
    }

    pub fn is_on(&self, home: Lane) -> bool {
        self.0.get(&home).is_some_and(|it| !matches!(it, Sweep::Resting { .. }))
    }

    pub fn on_checkpoint(
        &mut self,
        home: Lane,
        checkpoint: Option<Checkpoint>,
        tracks: &mut Tracks,
        world: &World,
    ) {
        let bindings = checkpoint.into_iter().flat_map(|it| it.appendix.keys.bindings);
        let bound = bindings.filter_map(|((agency, key), binding)| match binding {
            Binding::To { id, .. } if agency == home.0 => Some((key, id)),
            _ => None,
        });
        tracks.add_suspects(home.0, bound.collect(), world);
        self.0.insert(home, Sweep::Checking { left: usize::MAX, until: Moment::NEVER });
    }

    pub fn review(&mut self, now: Moment, tracks: &Tracks, fetches: &mut Fetches, world: &World) {
        let is_checking = self.0.values().any(|it| matches!(it, Sweep::Checking { .. }));
        let suspects = if is_checking { tracks.suspects(world) } else { BTreeMap::new() };
        self.0.retain(|home @ &(agency, region), sweep| {
            let count = suspects.get(home).copied().unwrap_or(0);
            *sweep = match *sweep {
                Sweep::Wanted => {
                    let orderer = Orderer::Sweep(agency, region);
                    fetches.add(region, orderer, Tick::NEVER, now + SWEEP_FETCH_TIME);
                    Sweep::Fetching
                }
                Sweep::Checking { left, .. } if (1..left).contains(&count) => {
                    Sweep::Checking { left: count, until: now + SWEEP_PATIENCE }
                }
                Sweep::Checking { until, .. } if count == 0 || until <= now => {
                    Sweep::Resting { until: now + SWEEP_REST }
                }
                Sweep::Fetching | Sweep::Checking { .. } => return true,
                Sweep::Resting { until } => return now < until,
            };
            true
        });
    }
}
