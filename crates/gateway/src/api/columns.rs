//! Entities as arrays of little-endian numbers, which NumPy and JavaScript read without parsing.

use baton_protocol::{AgencyId, Entity, Fix, Tick, World};
use baton_setup::{Projection, metres};

use crate::{api, seen::Seen};

pub fn column<T, const N: usize>(rows: &[T], cell: impl FnMut(&T) -> [u8; N]) -> Vec<u8> {
    Vec::from_iter(rows.iter().map(cell)).into_flattened()
}

/// What `append` adds for each entity, end to end, and where each one's ends.
fn joined<'a>(rows: &'a [Seen], append: impl Fn(&'a Entity, &mut Vec<u8>)) -> (Vec<u8>, Vec<u8>) {
    let (mut bytes, mut ends) = (Vec::new(), Vec::with_capacity(rows.len()));
    for row in rows {
        append(&row.entity, &mut bytes);
        ends.push((bytes.len() as u32).to_le_bytes());
    }
    (bytes, ends.into_flattened())
}

/// As [`joined`], but with no ends if no entity has any text.
fn texts<'a, T: AsRef<str>>(
    rows: &'a [Seen],
    text: impl Fn(&'a Entity) -> Option<T>,
) -> (Vec<u8>, Vec<u8>) {
    let column =
        joined(rows, |it, to| text(it).iter().for_each(|it| to.extend(it.as_ref().as_bytes())));
    if column.0.is_empty() { Default::default() } else { column }
}

/// Millimetres as metres, in single precision.
pub fn single(millimetres: i32) -> [u8; 4] {
    (metres(millimetres) as f32).to_le_bytes()
}

pub fn columns(world: &World, tick: Tick, rows: &[Seen]) -> api::Columns {
    let projection = Projection::new(world.origin());
    let (attributes, attribute_ends) = joined(rows, |it, to| to.extend_from_slice(&it.attributes));
    let (names, name_ends) = texts(rows, |it| it.name().map(|name| name.to_string()));
    let (types, type_ends) = texts(rows, |it| it.extras.label.r#type.as_deref());
    let (tags, tag_ends) = texts(rows, |it| Some(it.extras.label.tags.to_list()));
    api::Columns {
        tick: tick.0,
        count: rows.len() as u32,
        id: column(rows, |row| row.entity.id.0.to_le_bytes()),
        kind: column(rows, |row| [api::Kind::from(row.entity.kind) as u8]),
        agency: column(rows, |row| row.entity.agency.0.to_le_bytes()),
        region: column(rows, |row| row.region.0.to_le_bytes()),
        state: column(rows, |row| [row.state().0 as u8]),
        x_m: column(rows, |row| metres(row.position.x).to_le_bytes()),
        y_m: column(rows, |row| metres(row.position.y).to_le_bytes()),
        lon: column(rows, |row| projection.lon_lat(row.position)[0].to_le_bytes()),
        lat: column(rows, |row| projection.lon_lat(row.position)[1].to_le_bytes()),
        vx_mps: column(rows, |row| single(row.velocity.x)),
        vy_mps: column(rows, |row| single(row.velocity.y)),
        hops: column(rows, |row| row.entity.hops.to_le_bytes()),
        vehicle: column(rows, |row| row.vehicle().map_or(-1, |id| id.0 as i64).to_le_bytes()),
        attributes,
        attribute_ends,
        names,
        name_ends,
        types,
        type_ends,
        tags,
        tag_ends,
        priority: column(rows, |row| [api::Priority::from(row.entity.extras.label.priority) as u8]),
        ..extras(rows)
    }
}

fn extras(rows: &[Seen]) -> api::Columns {
    let mut columns = api::Columns::default();
    if rows.iter().all(|row| row.entity.extras.is_empty()) {
        return columns;
    }
    (columns.keys, columns.key_ends) = texts(rows, |it| it.extras.key.as_deref());
    let fix = |row: &Seen| row.entity.extras.fix;
    let or_nan = |value: Option<f64>| (value.unwrap_or(f64::NAN) as f32).to_le_bytes();
    columns.report_tick =
        column(rows, |row| fix(row).map_or(-1, |it| i64::from(it.tick.0)).to_le_bytes());
    columns.altitude_m =
        column(rows, |row| or_nan(fix(row).and_then(|it| it.altitude).map(metres)));
    columns.heading_deg = column(rows, |row| or_nan(fix(row).and_then(Fix::heading_deg)));
    let or_none = |agency: Option<AgencyId>| agency.map_or(-1, |it| i32::from(it.0)).to_le_bytes();
    columns.offered_to = column(rows, |row| or_none(row.entity.offered_to()));
    columns.lent_to = column(rows, |row| or_none(row.entity.lent_to()));
    columns
}
