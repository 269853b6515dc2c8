//! Some or all of a world's regions, replayed side by side, with the verdicts carried between them.

use std::{cmp::Reverse, collections::BTreeSet, mem, sync::Arc};

use baton_protocol::{EntityId, RegionId, Tick, Velocity, Verifier, World};
use rayon::iter::{ParallelBridge, ParallelIterator};

use crate::{
    Owned, Span, digest::Digests, effect::Answer, keys::KeyEvent, owned::velocity, proofs::Checked,
    region::Region,
};

pub struct Regions {
    world: Arc<World>,
    /// One for each of the world's.
    pub all: Vec<Region>,
    /// It sees each region's commits in order.
    pub verifier: Verifier,
    /// A region that has not come this far never will, so nothing is kept for its sake.
    pub frontier: Tick,
}

impl Regions {
    /// Nothing waits for the other regions, and no crossing into one of them is followed.
    pub fn new(
        world: Arc<World>,
        present: impl IntoIterator<Item = RegionId>,
        digests: Digests,
    ) -> Self {
        let mut all = Vec::from_iter(world.region_ids().map(|id| Region {
            id,
            digests,
            ..Region::default()
        }));
        present.into_iter().for_each(|id| all[id.index()].is_present = true);
        Self { verifier: Verifier::new(world.clone()), world, all, frontier: Tick(0) }
    }

    /// Its region must be one of the world's.
    pub fn take(&mut self, checked: Checked) {
        let proof = checked.proof(&mut self.verifier);
        self.all[checked.input.region().index()].inbox.push((checked.input, proof));
    }

    /// The ticks that each region has been replayed through, or `None` until all have begun.
    pub fn spans(&self) -> Option<Vec<Span>> {
        let span =
            |region: &Region| if region.is_present { region.span() } else { Some(Span::NONE) };
        self.all.iter().map(span).collect()
    }

    /// Those that they all have been.
    pub fn shared(&self) -> Option<Span> {
        let spans = self.spans()?.into_iter().filter(|span| !span.is_none());
        spans.reduce(Span::shared_with)
    }

    /// Replays what has been taken, up to this tick. Returns what must be checked across all regions.
    pub fn replay_to(&mut self, last: Tick, parallel: bool) -> (Vec<Vec<Answer>>, Vec<KeyEvent>) {
        let world = self.world.clone();
        self.each(parallel, |region| {
            region.read_inbox(&world);
            region.replay_to(last);
        });
        let (mut answers, mut key_events) = (Vec::new(), Vec::new());
        for index in 0..self.all.len() {
            let Some(begun) = &mut self.all[index].begun else { continue };
            answers.push(mem::take(&mut begun.replay.facts.answers));
            key_events.append(&mut begun.replay.facts.key_events);
            for judgement in mem::take(&mut begun.replay.facts.judgements) {
                let source = &mut self.all[judgement.from.index()];
                source.verdicts.extend(source.is_present.then_some(judgement));
            }
        }
        (answers, key_events)
    }

    /// Makes the checks that need two regions, once all have begun. Each then remembers this many ticks
    /// before the last that they share.
    pub fn reconcile(&mut self, remembered_ticks: u32, parallel: bool) {
        let Some((spans, shared)) = self.spans().zip(self.shared()) else { return };
        let (world, oldest) =
            (self.world.clone(), shared.end.max(self.frontier).minus(remembered_ticks));
        let at_most =
            |it: &Span| if it.end < self.frontier { *it } else { Span { end: Tick::NEVER, ..*it } };
        let at_most = Vec::from_iter(spans.iter().map(at_most));
        self.each(parallel, |region| {
            region.reconcile(&world, &spans, oldest);
            region.crossings.forget_unknowable(region.id, &at_most);
        });
    }

    /// The largest go first, so that the cores finish together.
    fn each(&mut self, parallel: bool, work: impl Fn(&mut Region) + Send + Sync) {
        let present = self.all.iter_mut().filter(|region| region.is_present);
        if !parallel {
            return present.for_each(work);
        }
        let mut present = Vec::from_iter(present);
        present.sort_by_cached_key(|region| Reverse(region.size()));
        present.into_iter().par_bridge().for_each(work);
    }

    /// H6: each entity that the region owns, or only those with these ids. It and its neighbours must
    /// stand at the same tick.
    pub fn owned_by(&self, owner: RegionId, only: Option<&BTreeSet<EntityId>>) -> Vec<Owned<'_>> {
        let region = &self.all[owner.index()];
        let Some(replay) = region.begun.as_ref().map(|begun| &begun.replay) else {
            return Vec::new();
        };
        let mut owned = match only {
            None => Vec::from_iter(replay.live().map(|it| replay.listed(it))),
            Some(ids) => {
                ids.iter().filter_map(|id| Some(replay.listed(replay.find(*id)?))).collect()
            }
        };
        let (now, bounds) = (replay.now(), self.world.region(owner).bounds);
        // A frozen entity stops just outside its region, and snapshots show it at the border.
        let frozen = region.crossings.unaccepted().flat_map(|release| {
            release.party.iter().map(move |entity| {
                let motion = &release.party[0].motion;
                let place = motion.position(release.stops.min(now), self.world.tick_hz());
                let velocity = velocity(motion, now, now < release.stops);
                replay.owned(entity, bounds.clamp(place), velocity)
            })
        });
        let set_aside = replay.set_aside().iter().map(|entity| {
            let position = bounds.clamp(entity.motion.from);
            Owned { is_set_aside: true, ..replay.owned(entity, position, Velocity::default()) }
        });
        let is_wanted = |it: &Owned| only.is_none_or(|ids| ids.contains(&it.entity.id));
        owned.extend(frozen.chain(set_aside).filter(is_wanted));
        owned
    }
}
