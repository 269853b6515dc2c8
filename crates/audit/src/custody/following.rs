//! Finds a custody by going with the entity from region to region, and reads no other region's blocks.
//!
//! Each stay is an unbroken chain of one region's blocks, from the tick of the release that led there.
//! So no event of its owners can be hidden. What other regions say of the entity is not seen.

use std::{collections::BTreeMap, ops::ControlFlow};

use baton_protocol::*;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::{Custody, CustodyError, Proof, Search, Title, Track, is_about};
use crate::{
    Entry, Recording, Span,
    proofs::{Checked, Input},
    recording::Selection,
    vouched::Vouched,
};

/// So many chunks are unpacked side by side. Those after a stay's end are unpacked for nothing.
const WINDOWS_AT_ONCE_MAX: usize = 8;

/// A region whose events after this tick are to be read.
#[derive(Clone, Copy)]
struct Stay {
    region: RegionId,
    after: Tick,
    /// The hash of the block that ends with that tick, if a checkpoint has given it.
    parent: Option<Hash>,
}

/// The release of the entity or its vehicle, until the verdict.
struct Crossing {
    from: RegionId,
    number: u64,
    release: Proof,
}

struct Follower<'a> {
    recording: &'a Recording,
    pass: &'a Selection,
    search: Search<'a>,
    /// The entity itself, or the vehicle that it was last seen aboard.
    traveller: EntityId,
    crossing: Option<Crossing>,
}

/// `None` if the trail cannot be picked up, or leaves what is recorded. Every region must then be searched.
pub(super) fn follow(
    recording: &Recording,
    pass: &Selection,
    id: EntityId,
) -> Result<Option<Custody>, CustodyError> {
    // Only the rest of its chain can disown a block of a roster which the reader did not know to be retired.
    if recording.known_edition().id() != recording.world().edition().id() {
        return Ok(None);
    }
    let vouched = Vouched::up_to(recording, pass, pass.ticks().end)?;
    let mut search = Search::new(recording, &vouched, id);
    let mut ends = BTreeMap::new();
    for (region, run) in pass.runs() {
        ends.insert(region, run.end.min(vouched.until(region)?).max(run.start));
        search.tracks.insert(region, Track::unread(run.start));
    }
    let mut follower = Follower { recording, pass, search, traveller: id, crossing: None };
    let Some(mut stay) = follower.first_stay()? else { return Ok(None) };
    let last_tick = loop {
        if stay.after < follower.search.tracks[&stay.region].start {
            return Ok(None);
        }
        recording.show_progress(stay.after, pass.ticks());
        match follower.read(stay)? {
            ControlFlow::Continue(next) => stay = next,
            ControlFlow::Break(last_tick) => break last_tick,
        }
    };
    let mut search = follower.search;
    if search.custody.tenures.is_empty() {
        return Ok(None);
    }
    // The other regions' ends are the recording's own word, which can only shorten what is claimed.
    if search.custody.retired.is_none() {
        ends.insert(stay.region, last_tick);
    }
    search.tracks.iter_mut().for_each(|(region, track)| track.end = ends[region]);
    search.finish().map(Some)
}

impl Follower<'_> {
    /// Most entities are in the first state of the region that gave them their id, or are born there later.
    fn first_stay(&mut self) -> Result<Option<Stay>, CustodyError> {
        let id = self.search.id;
        let has_it = |state: &Checkpoint| !state.residents.is_empty();
        let mut states = self.first_states(|region| Some(region) == id.birth())?;
        if states.iter().all(|(_, it)| !has_it(it) && id.serial() < it.next_serial) {
            states = self.first_states(|_| true)?;
            states.retain(|(_, state)| has_it(state));
        }
        let tick = |state: &Checkpoint| state.header.as_ref().map(|header| header.last_tick);
        let Some((region, state)) = states.into_iter().max_by_key(|(_, it)| tick(it)) else {
            return Ok(None);
        };
        state.residents.iter().for_each(|it| self.note(&it.entity));
        self.search.begin(region, state);
        let (after, parent) = self.search.tracks[&region].head;
        Ok(self.search.frozen_in.is_empty().then_some(Stay { region, after, parent: Some(parent) }))
    }

    /// They are verified, and have no resident but the entity.
    fn first_states(
        &self,
        is_wanted: impl Fn(RegionId) -> bool,
    ) -> Result<Vec<(RegionId, Checkpoint)>, CustodyError> {
        let (world, id) = (self.recording.world(), self.search.id);
        let round = self.recording.read(self.pass.whole_runs_of(is_wanted)).next().transpose()?;
        let inputs = round.into_iter().flat_map(|it| it.entries).flat_map(Input::of).collect();
        let open = |checked: Checked| {
            let region = checked.input.region();
            let uncertified = |error| CustodyError::Uncertified(region, error);
            checked.proof(&mut Verifier::new(world.clone())).map_err(uncertified)?;
            let mut state: Checkpoint =
                decode(checked.input.bytes()).map_err(|_| uncertified(ProofError::WrongContent))?;
            state.residents = state.residents.extract_if(.., |it| it.entity.id == id).collect();
            Ok((region, state))
        };
        Checked::all(world, inputs, true).into_par_iter().map(open).collect()
    }

    /// Returns where to go on, or else the last tick that it has read.
    fn read(&mut self, stay: Stay) -> Result<ControlFlow<Tick, Stay>, CustodyError> {
        let (Stay { region, after, mut parent }, id) = (stay, self.search.id);
        let blocks = self.pass.blocks_of(region, Span { start: after, ..Span::ALL });
        let windows = rayon::current_num_threads().min(WINDOWS_AT_ONCE_MAX);
        let mut last = None::<CertifiedBlock>;
        'rounds: for round in self.recording.read(blocks).windows_at_once(windows) {
            let sifted = round?.entries.into_par_iter().filter_map(|entry| {
                let Entry::Block(block) = entry else { return None };
                Some((events_in(&block, id), block))
            });
            for (events, block) in sifted.collect::<Vec<_>>() {
                let header = block.header();
                if last.is_none() && header.first_tick > after.next() {
                    return Err(CustodyError::Gap(region, header.first_tick));
                } else if parent.replace(header.hash()).is_some_and(|it| it != header.parent) {
                    return Err(CustodyError::Unchained(region, header.first_tick));
                } else if !self.search.vouched.covers(header) {
                    break 'rounds;
                }
                let terms = &mut self.search.tracks.get_mut(&region).expect("it is recorded").terms;
                terms.entry(header.terms()).or_insert(header.first_tick);
                let events =
                    events.ok_or(CustodyError::Uncertified(region, ProofError::WrongContent));
                for (tick, event) in events?.into_iter().filter(|(tick, _)| *tick > after) {
                    if let Some(next) = self.take(&block, tick, event)? {
                        return Ok(ControlFlow::Continue(next));
                    }
                }
                last = Some(block);
            }
        }
        // The last certificate proves the blocks before it too, and with them that nothing happened.
        last.iter().try_for_each(|block| self.verify(block))?;
        Ok(ControlFlow::Break(last.map_or(after, |block| block.header().last_tick)))
    }

    /// Returns where to go on, if the event leads out of this region.
    fn take(
        &mut self,
        block: &CertifiedBlock,
        tick: Tick,
        event: Event,
    ) -> Result<Option<Stay>, CustodyError> {
        let (id, here) = (self.search.id, block.header().region);
        let is_judged = |it: &mut Crossing| {
            matches!(event, Event::Arrived { from, number, .. } | Event::Refused { from, number, .. }
                if (from, number) == (it.from, it.number))
        };
        if let Some(Crossing { from, release, .. }) = self.crossing.take_if(is_judged) {
            self.verify(block)?;
            if !is_about(&event, id) {
                // It was refused, or the entity had left the vehicle.
                return Ok(Some(Stay { region: from, after: release.tick, parent: None }));
            }
            self.keep(block, tick, event)?;
            if let Some(Title::Handoff(it)) =
                self.search.custody.tenures.last_mut().map(|it| &mut it.title)
            {
                it.release = Some(release);
            }
        } else if self.crossing.is_some() {
            // It is not this region's yet.
        } else if let Event::Released { to, number, id, .. } = event {
            let is_ours = [self.traveller, self.search.id].contains(&id)
                && !self.search.custody.tenures.is_empty();
            if is_ours && self.search.tracks.contains_key(&to) {
                self.verify(block)?;
                let release = Proof { tick, block: block.clone() };
                self.crossing = Some(Crossing { from: here, number, release });
                return Ok(Some(Stay { region: to, after: tick, parent: None }));
            }
        } else if is_about(&event, id) {
            self.verify(block)?;
            self.keep(block, tick, event)?;
        }
        Ok(None)
    }

    fn keep(
        &mut self,
        block: &CertifiedBlock,
        tick: Tick,
        event: Event,
    ) -> Result<(), CustodyError> {
        match &event {
            Event::Spawned(entity) | Event::Changed(entity) => self.note(entity),
            Event::Arrived { entity, .. } => self.traveller = entity.id,
            _ => self.traveller = self.search.id,
        }
        self.search.find_tenures(block, vec![(tick, event)])
    }

    fn note(&mut self, entity: &Entity) {
        self.traveller =
            if let Status::Aboard(vehicle) = entity.status { vehicle } else { entity.id };
    }

    fn verify(&mut self, block: &CertifiedBlock) -> Result<(), CustodyError> {
        let proof = self.search.verifier.certificate(&block.commit);
        proof.map_err(|error| CustodyError::Uncertified(block.header().region, error))
    }
}

/// Those about the entity, and every release and verdict. `None` unless they are what the header names.
fn events_in(block: &CertifiedBlock, id: EntityId) -> Option<Vec<(Tick, Event)>> {
    let is_named = hash_changes(&block.changes) == block.header().changes;
    let ticks = block.ticks().ok().filter(|_| is_named)?.into_iter();
    let events = ticks.flat_map(|(tick, events)| events.into_iter().map(move |it| (tick, it)));
    let crosses = |it: &Event| {
        matches!(it, Event::Released { .. } | Event::Arrived { .. } | Event::Refused { .. })
    };
    Some(events.filter(|(_, event)| crosses(event) || is_about(event, id)).collect())
}
