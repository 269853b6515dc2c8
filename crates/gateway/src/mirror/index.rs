//! One region's live entities, by id, by kind and agency, and by place.
//!
//! An entity moves with no event, so a grid would have to move it from cell to cell. Instead each has
//! the box that holds its whole leg, in four bytes, which changes only when the entity does. A search
//! runs through those boxes, and looks only at the entities whose boxes meet its area.

use std::{collections::hash_map::Entry, mem, sync::Arc};

use baton_client::Reckoning;
use baton_protocol::{Entity, EntityId, Point, Rect, Tick, prefetch};
use rustc_hash::FxHashMap;

use crate::filter::{Class, Filter};

/// Entities are scattered in memory, so a search asks for each this many rows before it looks at it.
const PREFETCHED_ROWS: usize = 16;

/// A live entity, as it is from one tick until it next changes.
#[derive(Clone)]
pub struct Row {
    pub entity: Arc<Entity>,
    pub vehicle: Option<Arc<Entity>>,
    pub since: Tick,
}

impl Row {
    pub fn carrier(&self) -> &Entity {
        self.vehicle.as_ref().unwrap_or(&self.entity)
    }

    /// A box that holds the entity from this tick until it changes.
    pub fn reach(&self, now: Reckoning) -> Rect {
        let at = |tick| Reckoning { tick, ..now }.position(self.carrier());
        let (from, to) = (at(now.tick), at(Tick::NEVER));
        let beyond = |from: i32, to: i32| from.max(to).saturating_add(1);
        Rect {
            min: Point { x: from.x.min(to.x), y: from.y.min(to.y) },
            max: Point { x: beyond(from.x, to.x), y: beyond(from.y, to.y) },
        }
    }
}

pub struct Index {
    bounds: Rect,
    slots: FxHashMap<EntityId, Slot>,
    shelves: FxHashMap<Class, Shelf>,
}

#[derive(Clone, Copy)]
struct Slot {
    class: Class,
    place: u32,
}

/// The entities of one class, and beside them their boxes.
#[derive(Default)]
struct Shelf {
    rows: Vec<Row>,
    boxes: Vec<Cells>,
}

/// A box in 256ths of the region's sides. It holds its last row and column.
#[derive(Clone, Copy)]
pub struct Cells {
    min: [u8; 2],
    max: [u8; 2],
}

impl Cells {
    pub fn of(area: Rect, bounds: Rect) -> Self {
        let share = |at: i32, min: i32, max: i32| {
            ((i64::from(at) - i64::from(min)) * 256 / i64::from(max - min)).clamp(0, 255) as u8
        };
        let Rect { min, max } = bounds;
        let cell = |at: Point| [share(at.x, min.x, max.x), share(at.y, min.y, max.y)];
        Self { min: cell(area.min), max: cell(area.max) }
    }

    /// Those of the area's cells that it covers wholly.
    fn inside(self, area: Rect, bounds: Rect) -> Option<Self> {
        let low = |n: usize, is_cut: bool| self.min[n].checked_add(is_cut.into());
        let high = |n: usize, is_cut: bool| self.max[n].checked_sub(is_cut.into());
        Some(Self {
            min: [low(0, area.min.x > bounds.min.x)?, low(1, area.min.y > bounds.min.y)?],
            max: [high(0, area.max.x < bounds.max.x)?, high(1, area.max.y < bounds.max.y)?],
        })
    }

    fn holds(self, other: Self) -> bool {
        let along = |n: usize| (self.min[n] <= other.min[n]) & (other.max[n] <= self.max[n]);
        along(0) & along(1)
    }

    /// It does not branch, since each of the four tests alone is a toss-up.
    pub fn meets(self, other: Self) -> bool {
        let along = |n: usize| (self.min[n] <= other.max[n]) & (other.min[n] <= self.max[n]);
        along(0) & along(1)
    }
}

impl Index {
    pub fn new(bounds: Rect, entities: usize) -> Self {
        let slots = FxHashMap::with_capacity_and_hasher(entities, Default::default());
        Self { bounds, slots, shelves: FxHashMap::default() }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn get(&self, id: EntityId) -> Option<&Row> {
        self.slots.get(&id).map(|slot| &self.shelves[&slot.class].rows[slot.place as usize])
    }

    /// Has the processor fetch these entities' rows. Each step is taken for all before the next.
    pub fn warm(&self, ids: impl Iterator<Item = EntityId>) {
        for slot in Vec::from_iter(ids.filter_map(|id| self.slots.get(&id))) {
            let (Shelf { rows, boxes }, place) = (&self.shelves[&slot.class], slot.place as usize);
            prefetch(&boxes[place]);
            prefetch(&rows[place]);
        }
    }

    /// Returns the row that had its id.
    pub fn put(&mut self, row: Row, reach: Rect) -> Option<Row> {
        let (id, class) = (row.entity.id, Class::of(&row.entity));
        let (shelf, cells) =
            (self.shelves.entry(class).or_default(), Cells::of(reach, self.bounds));
        match self.slots.entry(id) {
            Entry::Vacant(slot) => {
                slot.insert(Slot { class, place: shelf.rows.len() as u32 });
                shelf.rows.push(row);
                shelf.boxes.push(cells);
                None
            }
            Entry::Occupied(slot) if slot.get().class == class => {
                let place = slot.get().place as usize;
                shelf.boxes[place] = cells;
                Some(mem::replace(&mut shelf.rows[place], row))
            }
            // A forgery and the real entity have changed places.
            Entry::Occupied(_) => {
                let before = self.remove(id);
                self.put(row, reach);
                before
            }
        }
    }

    pub fn remove(&mut self, id: EntityId) -> Option<Row> {
        let slot = self.slots.remove(&id)?;
        let (shelf, place) = (self.shelves.get_mut(&slot.class)?, slot.place as usize);
        shelf.boxes.swap_remove(place);
        let row = shelf.rows.swap_remove(place);
        self.slots.extend(shelf.rows.get(place).map(|moved| (moved.entity.id, slot)));
        Some(row)
    }

    /// Visits every row that may pass the filter, and few others.
    /// It first offers `take` each row that passes for all of its leg, and leaves out those that are taken. That
    /// costs far less than a visit, since their entities need not be fetched.
    pub fn select(
        &self,
        filter: &Filter,
        mut take: impl FnMut(&Row) -> bool,
        mut visit: impl FnMut(&Row),
    ) {
        if let Some(id) = filter.id {
            return self.get(id).into_iter().for_each(visit);
        }
        let area = Cells::of(filter.area, self.bounds);
        let inside =
            area.inside(filter.area, self.bounds).filter(|_| filter.is_by_class_and_area());
        for (_, shelf) in self.shelves.iter().filter(|(class, _)| filter.wants(**class)) {
            let near = shelf.boxes.iter().zip(&shelf.rows).filter(|(cells, _)| cells.meets(area));
            let near = near
                .filter(|(cells, row)| !(inside.is_some_and(|it| it.holds(**cells)) && take(row)));
            let near = Vec::from_iter(near.map(|(_, row)| row));
            for (place, row) in near.iter().enumerate() {
                near.get(place + PREFETCHED_ROWS).inspect(|later| prefetch(&*later.entity));
                visit(row);
            }
        }
    }
}
