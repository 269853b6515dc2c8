//! Tiles as bytes. `web/src/gateway/changes.ts` reads them.
//!
//! Every number is a zigzag varint, as protobuf's `sint64`, and lengths are millimetres. A part is:
//!
//! - its region, its tick, its [`Form`], and its area as west, south, east and north;
//! - the table of those that are gone: id;
//! - the table of those that are on another leg: id, and the leg, from where the last one had got to;
//! - the table of those that are new, or changed otherwise: id, the leg from the area's corner, and
//!   kind, agency, commander, priority, hops and the length of the name. Then come the names, as UTF-8.
//!
//! A table is its count of rows, and then a column at a time, which compresses better than rows. Each id
//! is given as its step from the one before. A leg is state, x, y, vx, vy, and its first and last tick
//! as steps from the part's.

use std::collections::BTreeMap;

use baton_protocol::{EntityId, Motion, Rect, RegionId, Tick};
use prost::encoding::encode_varint;

use super::tile::{Entry, Tile};
use crate::seen::Seen;

#[cfg(test)]
pub mod read;

#[derive(Clone, Copy)]
enum Form {
    /// It changes the tile that the page holds.
    Changes,
    Whole,
    /// It is for this answer alone, and the region may have other parts.
    Loose,
}

struct Writer<'a> {
    out: &'a mut Vec<u8>,
    tick: Tick,
}

impl<'a> Writer<'a> {
    fn begin(out: &'a mut Vec<u8>, region: RegionId, tick: Tick, form: Form, area: Rect) -> Self {
        let (mut writer, Rect { min, max }) = (Self { out, tick }, area);
        writer.numbers([region.0.into(), tick.0.into(), form as i64]);
        writer.numbers([min.x, min.y, max.x, max.y].map(i64::from));
        writer
    }

    fn numbers(&mut self, numbers: impl IntoIterator<Item = i64>) {
        numbers.into_iter().for_each(|n| encode_varint(((n << 1) ^ (n >> 63)) as u64, self.out));
    }

    fn ids(&mut self, ids: impl ExactSizeIterator<Item = EntityId>) {
        self.numbers([ids.len() as i64]);
        let mut last = 0;
        self.numbers(ids.map(|id| id.0.wrapping_sub(std::mem::replace(&mut last, id.0)) as i64));
    }

    fn columns(&mut self, entries: &[Entry], columns: &[&dyn Fn(&Entry) -> i64]) {
        columns.iter().for_each(|cell| self.numbers(entries.iter().map(cell)));
    }

    fn legs(&mut self, entries: &mut [Entry]) {
        entries.sort_by_cached_key(|entry| entry.id);
        self.ids(entries.iter().map(|entry| entry.id));
        let now = i64::from(self.tick.0);
        self.columns(
            entries,
            &[
                &|it| it.state as i64,
                &|it| i64::from(it.leg.from.x) - i64::from(it.origin.x),
                &|it| i64::from(it.leg.from.y) - i64::from(it.origin.y),
                &|it| it.leg.velocity.x.into(),
                &|it| it.leg.velocity.y.into(),
                &|it| i64::from(it.leg.since.0) - now,
                &|it| i64::from(it.leg.until.0) - now,
            ],
        );
    }

    fn entities(&mut self, entries: &mut [Entry]) {
        self.legs(entries);
        for column in 0..5 {
            self.numbers(entries.iter().map(|it| it.looks[column].into()));
        }
        self.columns(entries, &[&|it| it.name.as_ref().map_or(0, |name| name.len() as i64)]);
        for name in entries.iter().filter_map(|it| it.name.as_ref()) {
            self.out.extend(name.as_bytes());
        }
    }
}

pub fn write(mut tile: Tile) -> Vec<u8> {
    let mut out = Vec::new();
    tile.gone.sort_unstable();
    let form = if tile.is_whole { Form::Whole } else { Form::Changes };
    let mut writer = Writer::begin(&mut out, tile.region, tile.reckoning.tick, form, tile.area);
    writer.ids(tile.gone.into_iter());
    writer.legs(&mut tile.moved);
    writer.entities(&mut tile.new);
    out
}

/// Entities that are in no tile, each as it was seen.
pub fn write_loose(all: impl Iterator<Item = Seen>, out: &mut Vec<u8>) {
    let mut parts = BTreeMap::<_, Vec<Seen>>::new();
    all.for_each(|seen| parts.entry((seen.region, seen.tick)).or_default().push(seen));
    for ((region, tick), part) in parts {
        let origin = part[0].position;
        let mut entries = Vec::from_iter(part.iter().map(|seen| {
            let leg = Motion { velocity: seen.velocity, ..Motion::still(seen.position, tick) };
            Entry::new(&seen.entity, seen.state().0, leg, origin)
        }));
        let area = Rect { min: origin, max: origin };
        let mut writer = Writer::begin(out, region, tick, Form::Loose, area);
        writer.ids([].into_iter());
        writer.legs(&mut []);
        writer.entities(&mut entries);
    }
}
