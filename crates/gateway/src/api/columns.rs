//! Entities as arrays of little-endian numbers, which NumPy and JavaScript read without parsing.

use baton_protocol::{Fix, Tick, World};
use baton_setup::{Projection, metres};

use crate::{api, seen::Seen};

pub fn column<T, const N: usize>(rows: &[T], cell: impl FnMut(&T) -> [u8; N]) -> Vec<u8> {
    Vec::from_iter(rows.iter().map(cell)).into_flattened()
}

/// Millimetres as metres, in single precision.
pub fn single(millimetres: i32) -> [u8; 4] {
    (metres(millimetres) as f32).to_le_bytes()
}

pub fn columns(world: &World, tick: Tick, rows: &[Seen]) -> api::Columns {
    let projection = Projection::new(world.origin());
    let mut attributes = Vec::new();
    let attribute_ends = column(rows, |row| {
        attributes.extend_from_slice(&row.entity.attributes);
        (attributes.len() as u32).to_le_bytes()
    });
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
        ..extras(rows)
    }
}

fn extras(rows: &[Seen]) -> api::Columns {
    let mut columns = api::Columns::default();
    if rows.iter().all(|row| row.entity.extras.is_empty()) {
        return columns;
    }
    columns.key_ends = column(rows, |row| {
        columns.keys.extend_from_slice(row.entity.extras.key.as_deref().unwrap_or("").as_bytes());
        (columns.keys.len() as u32).to_le_bytes()
    });
    let fix = |row: &Seen| row.entity.extras.fix;
    let or_nan = |value: Option<f64>| (value.unwrap_or(f64::NAN) as f32).to_le_bytes();
    columns.report_tick =
        column(rows, |row| fix(row).map_or(-1, |it| i64::from(it.tick.0)).to_le_bytes());
    columns.altitude_m =
        column(rows, |row| or_nan(fix(row).and_then(|it| it.altitude).map(metres)));
    columns.heading_deg = column(rows, |row| or_nan(fix(row).and_then(Fix::heading_deg)));
    columns
}
