//! An entity as it is kept in memory, with what it remembers of those who have written it.

use baton_protocol::{DedupCounter, Entity, MARKS_TRAVEL_TICKS, Marks, Resident, Tick};
use smallvec::SmallVec;

/// An entity may have this many dedup counters at no charge, and they may linger after they expire.
/// `entities_max` bounds their memory.
pub(crate) const DEDUP_COUNTERS_FREE: usize = 2;

/// Boxed, because most entities have none.
pub(super) type Past = Option<Box<Remembered>>;

#[derive(Clone, Default)]
pub(super) struct Remembered {
    /// In order of client.
    dedup_counters: SmallVec<[DedupCounter; 1]>,
    marks: Option<Box<Marks>>,
}

#[inline]
pub(super) fn pack(dedup_counters: &[DedupCounter], marks: Option<Marks>) -> Past {
    (!dedup_counters.is_empty() || marks.is_some()).then(|| {
        let dedup_counters = SmallVec::from_slice(dedup_counters);
        Box::new(Remembered { dedup_counters, marks: marks.map(Box::new) })
    })
}

/// Whether an entity has enough dedup counters to be swept for expired ones.
pub(super) fn has_many(past: &Past) -> bool {
    past.as_ref().is_some_and(|it| it.dedup_counters.len() > DEDUP_COUNTERS_FREE)
}

/// A [`Resident`] in two cache lines.
#[derive(Clone)]
#[repr(align(64))]
pub(crate) struct EntityRecord {
    pub entity: Entity,
    pub(super) past: Past,
}

// Records are nearly all of a server's memory.
const _: () = assert!(size_of::<Option<EntityRecord>>() <= 128);

impl From<Resident> for EntityRecord {
    fn from(Resident { entity, dedup_counters, marks }: Resident) -> Self {
        Self { entity, past: pack(&dedup_counters, marks.map(|it| *it)) }
    }
}

impl EntityRecord {
    /// This entity, which remembers what that resident does.
    pub fn new(entity: Entity, like: &Resident) -> Self {
        Self { entity, past: pack(&like.dedup_counters, like.marks.as_deref().copied()) }
    }

    /// The dedup counters that have not expired. The others may linger, but nothing can see them.
    pub fn dedup_counters(&self, now: Tick) -> impl Iterator<Item = DedupCounter> {
        let all = self.past.as_ref().map_or(&[][..], |it| &it.dedup_counters);
        all.iter().copied().filter(move |dedup_counter| now <= dedup_counter.expires)
    }

    #[inline]
    pub fn has_marks(&self) -> bool {
        self.past.as_ref().is_some_and(|it| it.marks.is_some())
    }

    #[inline]
    pub fn marks(&self) -> Option<Marks> {
        self.past.as_ref()?.marks.as_deref().copied()
    }

    pub(super) fn swap_marks(&mut self, marks: Option<Marks>) -> Option<Marks> {
        match (&mut self.past.get_or_insert_default().marks, marks) {
            (Some(kept), Some(marks)) => Some(std::mem::replace(kept, marks)),
            (kept, _) => std::mem::replace(kept, marks.map(Box::new)).map(|it| *it),
        }
    }

    /// Old marks stay behind, since its arrival will count as a write.
    pub fn to_release(&self, now: Tick) -> Resident {
        let is_fresh = |it: &Marks| {
            now.since(it.newest()) <= MARKS_TRAVEL_TICKS || it.turn.is_some_and(|it| now < it.until)
        };
        Resident {
            entity: self.entity.clone(),
            dedup_counters: self.dedup_counters(now).collect(),
            marks: self.marks().filter(is_fresh).map(Box::new),
        }
    }
}
