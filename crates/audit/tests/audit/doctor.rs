//! Forges history. It holds every key, so what it changes is certified again, and only the audit's
//! own reasoning can catch it.

use std::{
    ops::Range,
    sync::{Arc, LazyLock},
};

use baton_audit::*;
use baton_protocol::*;

use crate::run::{Run, TICKS, events};

/// The ticks that are well clear of both ends of a history.
const INSIDE: Range<Tick> = Tick(5)..Tick(TICKS - 40);

pub static HONEST: LazyLock<Run> = LazyLock::new(|| Run::play(1, 2, 2));

/// An event, and where it is.
#[derive(Clone, Debug)]
pub struct Spot {
    pub region: RegionId,
    pub tick: Tick,
    pub event: Event,
}

impl Spot {
    /// The entity that the event is about.
    pub fn id(&self) -> EntityId {
        match self.event {
            Event::Changed(ref entity)
            | Event::Spawned(ref entity)
            | Event::Arrived { ref entity, .. } => entity.id,
            Event::Moved { id, .. }
            | Event::Waiting { id, .. }
            | Event::Retired(id)
            | Event::Released { id, .. }
            | Event::Refused { id, .. }
            | Event::Settled { id, .. }
            | Event::Answered { outcome: Outcome::Applied(Some(id)), .. } => id,
            _ => panic!("{self:?} is about no entity"),
        }
    }
}

pub struct Doctor {
    pub run: &'static Run,
    pub entries: Vec<Entry>,
}

impl Doctor {
    /// The honest history, without the reads that would give a forgery away by other means.
    pub fn new() -> Self {
        Self::of(&HONEST)
    }

    /// The first history of the same kind that has such an event, for those that few have.
    pub fn with(wanted: impl Fn(&Event) -> bool) -> Self {
        let has_one = |run: &Run| {
            events(&run.entries).any(|(_, tick, event)| INSIDE.contains(&tick) && wanted(&event))
        };
        let run = (1..100).step_by(4).map(|seed| Run::play(seed, 2, 2)).find(has_one);
        Self::of(Box::leak(Box::new(run.expect("no history has such an event"))))
    }

    fn of(run: &'static Run) -> Self {
        let is_read = |entry: &Entry| {
            matches!(
                entry,
                Entry::Checkpoint { .. } | Entry::Snapshot { .. } | Entry::Delivered { .. }
            )
        };
        let doctor =
            Self { run, entries: run.entries.iter().filter(|e| !is_read(e)).cloned().collect() };
        assert!(doctor.audit().ok);
        doctor
    }

    pub fn spots(&self) -> impl Iterator<Item = Spot> {
        events(&self.entries).map(|(region, tick, event)| Spot { region, tick, event })
    }

    /// The first such event that is well clear of both ends of the history.
    pub fn find(&self, wanted: impl Fn(&Event) -> bool) -> Spot {
        let inside = |spot: &Spot| INSIDE.contains(&spot.tick);
        self.spots().find(|spot| inside(spot) && wanted(&spot.event)).expect("no such event")
    }

    /// Puts any number of events in the place of one.
    pub fn replace(&mut self, spot: &Spot, with: impl IntoIterator<Item = Event>) {
        self.edit(spot.region, spot.tick, |events| {
            let index = events.iter().position(|event| *event == spot.event).unwrap();
            events.splice(index..=index, with);
        });
    }

    pub fn alter(&mut self, spot: &Spot, change: impl FnOnce(&mut Event)) {
        let mut event = spot.event.clone();
        change(&mut event);
        assert_ne!(event, spot.event);
        self.replace(spot, [event]);
    }

    pub fn add(&mut self, region: RegionId, tick: Tick, more: impl IntoIterator<Item = Event>) {
        self.edit(region, tick, |events| events.extend(more));
    }

    pub fn edit(&mut self, region: RegionId, tick: Tick, change: impl FnOnce(&mut Vec<Event>)) {
        let (_, block) = self.block(region, tick);
        let mut changes: Changes = decode(&block.changes).unwrap();
        change(&mut changes[tick.since(block.header().first_tick) as usize]);
        block.changes = encode(&changes).into();
        self.certify_again(region);
    }

    /// The block that holds a tick, with its place among the entries.
    pub fn block(&mut self, region: RegionId, tick: Tick) -> (usize, &mut CertifiedBlock) {
        self.blocks(region).find(|(_, block)| block.header().last_tick >= tick).unwrap()
    }

    fn blocks(&mut self, region: RegionId) -> impl Iterator<Item = (usize, &mut CertifiedBlock)> {
        self.entries.iter_mut().enumerate().filter_map(move |(index, entry)| match entry {
            Entry::Block(block) if block.header().region == region => Some((index, block)),
            _ => None,
        })
    }

    pub fn certify_again(&mut self, region: RegionId) {
        let mut parent = Hash::ZERO;
        let run = self.run;
        for (_, block) in self.blocks(region) {
            let changes = hash_changes(&block.changes);
            let header = Header { parent, changes, ..(**block.header()).clone() };
            if header != **block.header() {
                block.commit = Arc::new(run.fixture.certify(header));
            }
            parent = block.header().hash();
        }
    }

    pub fn audit(&self) -> Findings {
        self.run.audit(Coverage::Complete, &self.entries)
    }

    /// The audit must fail, and name this breach with its entity, region and tick.
    #[track_caller]
    pub fn assert_named(
        &self,
        kind: Breach,
        id: impl Into<Option<EntityId>>,
        at: (RegionId, Tick),
    ) {
        let (findings, wanted) = (self.audit(), (kind, id.into(), Some(at.0), Some(at.1)));
        let found =
            findings.violations.iter().any(|v| (v.kind, v.entity, v.region, v.tick) == wanted);
        let lines: Vec<_> = findings.violations.iter().take(12).map(ToString::to_string).collect();
        assert!(found && !findings.ok, "no {wanted:?} among:\n{}", lines.join("\n"));
    }

    #[track_caller]
    pub fn assert_at(&self, kind: Breach, spot: &Spot) {
        self.assert_named(kind, spot.id(), (spot.region, spot.tick));
    }
}
