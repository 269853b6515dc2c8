//! A page, for tests: it holds tiles, and changes them as the bytes say.

use std::collections::BTreeMap;

use baton_protocol::{Motion, Point, Rect, Tick, Velocity};
use prost::encoding::decode_varint;

/// `looks` are kind, agency, commander, priority and hops.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Held {
    pub state: i64,
    pub leg: Motion,
    pub looks: [i64; 5],
    pub name: String,
}

#[derive(Default)]
pub struct Page {
    /// By region, and then by id.
    tiles: BTreeMap<i64, BTreeMap<i64, Held>>,
    pub whole_tiles: usize,
}

fn numbers(bytes: &mut &[u8], count: usize) -> Vec<i64> {
    let all = (0..count).map(|_| decode_varint(bytes).unwrap());
    all.map(|n| (n >> 1) as i64 ^ -((n & 1) as i64)).collect()
}

/// Its rows, each with its id first.
fn table(bytes: &mut &[u8], width: usize) -> Vec<Vec<i64>> {
    let count = numbers(bytes, 1)[0] as usize;
    let mut columns = Vec::from_iter((0..width).map(|_| numbers(bytes, count)));
    (1..count).for_each(|row| columns[0][row] += columns[0][row - 1]);
    (0..count).map(|row| columns.iter().map(|column| column[row]).collect()).collect()
}

impl Page {
    /// Every copy that it then has, with its region, tick and id.
    pub fn apply(&mut self, mut bytes: &[u8], tick_hz: u32) -> Vec<(i64, Tick, i64, Held)> {
        let (bytes, mut before, mut all) = (&mut bytes, std::mem::take(&mut self.tiles), vec![]);
        while !bytes.is_empty() {
            let [region, tick, form, west, south, east, north] = numbers(bytes, 7)[..] else {
                unreachable!()
            };
            let at = |x: i64, y: i64| Point { x: x as i32, y: y as i32 };
            let (area, now) =
                (Rect { min: at(west, south), max: at(east, north) }, Tick(tick as u32));
            let leg = |row: &[i64], origin: &dyn Fn(Tick) -> Point| {
                let [since, until] = [row[6], row[7]].map(|step| Tick((tick + step) as u32));
                let (Point { x, y }, velocity) = (origin(since), at(row[4], row[5]));
                let velocity = Velocity { x: velocity.x, y: velocity.y };
                let from = at(i64::from(x) + row[2], i64::from(y) + row[3]);
                Motion { from, velocity, since, until, leg: 0 }
            };
            let mut tile =
                if form == 0 { before.remove(&region).unwrap() } else { BTreeMap::new() };
            self.whole_tiles += usize::from(form == 1);
            table(bytes, 1).iter().for_each(|row| assert!(tile.remove(&row[0]).is_some()));
            for row in table(bytes, 8) {
                let held = tile.get_mut(&row[0]).unwrap();
                let next = leg(&row, &|since| held.leg.position(since, tick_hz));
                (held.state, held.leg) = (row[1], next);
            }
            for row in table(bytes, 14) {
                let name = bytes.split_off(..row[13] as usize).unwrap();
                let (name, looks) = (str::from_utf8(name).unwrap().into(), &row[8..13]);
                let (leg, looks) = (leg(&row, &|_| area.min), looks.try_into().unwrap());
                tile.insert(row[0], Held { state: row[1], leg, looks, name });
            }
            tile.retain(|_, Held { leg, .. }| {
                let [a, b] = [now, Tick::NEVER].map(|tick| leg.position(tick, tick_hz));
                let meets = |a: i32, b: i32, min, max| a.min(b) < max && min <= a.max(b);
                let Rect { min, max } = area;
                form == 2 || (meets(a.x, b.x, min.x, max.x) && meets(a.y, b.y, min.y, max.y))
            });
            all.extend(tile.iter().map(|(id, held)| (region, now, *id, held.clone())));
            self.tiles.extend((form != 2).then_some((region, tile)));
        }
        all
    }
}
