//! Checkpoints: when they are taken, and the frozen state that is encoded off the tick's path.

use std::{
    fmt,
    sync::{Arc, OnceLock},
};

use baton_protocol::*;
use smallvec::SmallVec;

use crate::{population::CapturedPage, state::State};

/// Whether the block holds one of its region's checkpoint ticks.
pub(crate) fn is_due(limits: &Limits, header: &Header) -> bool {
    let period = u64::from(limits.checkpoint_ticks);
    // Multiples of the golden ratio spread any run of regions evenly over the period.
    let stagger = (u64::from(u32::from(header.region.0).wrapping_mul(0x9e37_79b9)) * period) >> 32;
    let periods = |tick: Tick| (u64::from(tick.0) + stagger) / period;
    periods(header.last_tick) > periods(header.first_tick.minus(1))
}

/// Whether a block that ends at `last_tick` must vouch for the checkpoint of tick `taken`.
pub(crate) fn must_vouch(limits: &Limits, taken: Tick, last_tick: Tick) -> bool {
    last_tick.since(taken) >= limits.checkpoint_delay_ticks
}

/// An immutable copy of a region's state after one block. Drop it once it is written: until then
/// the region keeps a second copy of each entity that changes.
pub struct Capture {
    height: Height,
    tick: Tick,
    /// The residents are in `pages`, and what follows them is in `appendix`.
    without_residents: Checkpoint,
    pages: Vec<CapturedPage>,
    appendix: Appendix,
    id: OnceLock<CheckpointId>,
}

/// All of a capture that the next block's execution would change. Taking it changes no result, so the
/// block may yet be undone.
pub(crate) struct Snapshot(Capture);

impl Snapshot {
    /// Of a state whose last commit, final or not, was this block's.
    pub fn of(state: &mut State, header: &Hashed<Header>) -> Self {
        let tick = header.last_tick;
        let without_residents = Checkpoint {
            region: header.region,
            header: Some(header.clone()),
            next_serial: state.registry.next_serial,
            closed: state.registry.closed,
            accounts: state.accounts.committed().to_vec(),
            claims: state.accounts.lending.committed(),
            borders: Vec::new(),
            answered: state.answered.unexpired(tick),
            retired: state.retired.unexpired(tick),
            set_aside: state.set_aside.iter().cloned().collect(),
            included: Vec::new(),
            live_since: Vec::new(),
            residents: Vec::new(),
            appendix: Appendix::default(),
        };
        let appendix = Appendix {
            waiting: state.registry.waiting.listed(),
            keys: state.keys.unexpired(tick),
            shapes: state.registry.shapes.clone(),
            uploads: state.registry.unexpired_uploads(tick),
            marks: state.registry.marks.clone(),
        };
        let (height, pages, id) = (header.height, state.population.share(), OnceLock::new());
        Self(Capture { height, tick, without_residents, pages, appendix, id })
    }

    /// Adds what only the block's final commit has changed.
    pub fn complete(self, state: &State) -> Capture {
        let Self(mut capture) = self;
        let Capture { tick, without_residents: Checkpoint { borders, included, .. }, .. } =
            &mut capture;
        *borders = state.borders.iter().map(|border| border.state().clone()).collect();
        *included = state.included.unexpired(*tick).collect();
        capture
    }
}

impl Capture {
    pub fn region(&self) -> RegionId {
        self.without_residents.region
    }

    pub fn height(&self) -> Height {
        self.height
    }

    pub fn tick(&self) -> Tick {
        self.tick
    }

    /// The checkpoint's id. Finding it means encoding the whole state, unless another thread has
    /// done so already. If one is doing so now, this waits for it.
    pub fn id(&self) -> CheckpointId {
        *self.id.get_or_init(|| CheckpointId::of(self.height, self.tick, &self.bytes()))
    }

    /// The encoded [`Checkpoint`], with its id.
    pub fn encode(&self) -> (CheckpointId, Vec<u8>) {
        let mut bytes = None;
        let id = *self
            .id
            .get_or_init(|| CheckpointId::of(self.height, self.tick, bytes.insert(self.bytes())));
        (id, bytes.unwrap_or_else(|| self.bytes()))
    }

    fn bytes(&self) -> Vec<u8> {
        let records = self.pages.iter().flat_map(CapturedPage::records);
        let mut records = Vec::from_iter(records.map(|(it, since)| (it.entity.id, it, since)));
        records.sort_unstable_by_key(|(id, ..)| *id);
        // The residents and their ticks come last, so they can take the place of the empty lists
        // without being copied into one first.
        let mut bytes = encode(&self.without_residents);
        bytes.truncate(bytes.len() - 2 * size_of::<u32>());
        encode_into(&Vec::from_iter(records.iter().map(|(.., since)| *since)), &mut bytes);
        encode_into(&(records.len() as u32), &mut bytes);
        for (_, record, _) in records {
            let dedup_counters: SmallVec<[DedupCounter; 4]> =
                record.dedup_counters(self.tick).collect();
            let marks = record.marks();
            Resident::write((&record.entity, &dedup_counters, marks.as_ref()), &mut bytes)
                .expect("a vector takes any bytes");
        }
        encode_into(&self.appendix, &mut bytes);
        bytes
    }
}

impl fmt::Debug for Capture {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Capture(region {}, height {})", self.region(), self.height)
    }
}

/// The checkpoint that headers have yet to vouch for.
pub(crate) enum Unvouched {
    Captured(Arc<Capture>),
    Known(CheckpointId),
}

impl Unvouched {
    /// Its id, if a block that ends at `last_tick` must name it.
    pub fn due_by(&self, limits: &Limits, last_tick: Tick) -> Option<CheckpointId> {
        let due = |taken: Tick| must_vouch(limits, taken, last_tick);
        match self {
            Self::Captured(capture) => due(capture.tick).then(|| capture.id()),
            Self::Known(id) => due(id.tick).then_some(*id),
        }
    }

    /// Drops the captured state, and keeps only its id, once some thread has computed that.
    pub fn lighten(&mut self) {
        if let Self::Captured(capture) = self
            && let Some(id) = capture.id.get()
        {
            *self = Self::Known(*id);
        }
    }
}
