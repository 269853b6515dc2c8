//! `Reports` and `Removals` of `proto/`, and how their columns become rows.
//!
//! They are written by hand, so that in JSON a lone value can stand for a column.

use baton_client::{KeyRow, Statement};
use baton_protocol::{
    ATTRIBUTE_BYTES_MAX, EntityKey, Fix, Kind, Label, PositionReport, SPEED_MAX, Tick, Velocity,
    World,
};
use baton_setup::centidegrees;
use serde::{Deserialize, de::IgnoredAny};

use super::{
    Place, cells,
    incoming::{attributes, kind, point, within},
    labels,
};
use crate::error::{Code, Error, Result};

pub const ROWS_MAX: usize = 50_000;
pub const BYTES_MAX: usize = 8 << 20;
const LABEL_BYTES_MAX: usize = 2 << 10;
const ALTITUDE_M_MAX: f64 = 2e6;

#[derive(Clone, PartialEq, prost::Message, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reports {
    #[prost(string, repeated, tag = "1")]
    #[serde(deserialize_with = "cells::plain")]
    key: Vec<String>,
    #[prost(uint32, repeated, tag = "2")]
    #[serde(default, deserialize_with = "cells::optional")]
    tick: Vec<u32>,
    #[prost(double, repeated, tag = "3")]
    #[serde(default, deserialize_with = "cells::numbers")]
    x_m: Vec<f64>,
    #[prost(double, repeated, tag = "4")]
    #[serde(default, deserialize_with = "cells::numbers")]
    y_m: Vec<f64>,
    #[prost(double, repeated, tag = "5")]
    #[serde(default, deserialize_with = "cells::numbers")]
    lon: Vec<f64>,
    #[prost(double, repeated, tag = "6")]
    #[serde(default, deserialize_with = "cells::numbers")]
    lat: Vec<f64>,
    #[prost(double, repeated, tag = "7")]
    #[serde(default, deserialize_with = "cells::numbers")]
    vx_mps: Vec<f64>,
    #[prost(double, repeated, tag = "8")]
    #[serde(default, deserialize_with = "cells::numbers")]
    vy_mps: Vec<f64>,
    #[prost(double, repeated, tag = "9")]
    #[serde(default, deserialize_with = "cells::numbers")]
    altitude_m: Vec<f64>,
    #[prost(double, repeated, tag = "10")]
    #[serde(default, deserialize_with = "cells::numbers")]
    heading_deg: Vec<f64>,
    #[prost(int32, repeated, tag = "11")]
    #[serde(default, deserialize_with = "cells::kinds")]
    kind: Vec<i32>,
    #[prost(bytes = "vec", repeated, tag = "12")]
    #[serde(default, deserialize_with = "cells::bytes")]
    attributes: Vec<Vec<u8>>,
    #[prost(double, tag = "13")]
    #[serde(default)]
    tolerance_m: f64,
    #[prost(string, repeated, tag = "30")]
    #[serde(default, deserialize_with = "cells::texts")]
    name: Vec<String>,
    #[prost(string, repeated, tag = "31")]
    #[serde(default, deserialize_with = "cells::texts")]
    r#type: Vec<String>,
    #[prost(int32, repeated, tag = "32")]
    #[serde(default, deserialize_with = "cells::priorities")]
    priority: Vec<i32>,
    #[prost(string, repeated, tag = "33")]
    #[serde(default, deserialize_with = "cells::texts")]
    tags: Vec<String>,
}

#[derive(Clone, PartialEq, prost::Message, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Removals {
    #[prost(string, repeated, tag = "1")]
    #[serde(deserialize_with = "cells::plain")]
    key: Vec<String>,
    #[prost(uint32, repeated, tag = "2")]
    #[serde(default, deserialize_with = "cells::optional")]
    tick: Vec<u32>,
}

/// Each row, or else why it is refused.
pub struct Rows {
    pub rows: Vec<Result<KeyRow>>,
    pub tolerance_mm: u32,
}

pub trait Table: prost::Message + 'static {
    fn row_count(&self) -> usize;

    fn is_undated(&self) -> bool;

    /// Its keys, by which its rows are found in a recording.
    fn for_the_log(&self) -> serde_json::Value;

    /// About what each row takes for its own copy of the values that stand for all.
    fn copied_bytes(&self) -> usize {
        0
    }

    /// Columns that do not fit together fail the whole table.
    fn rows(&self, world: &World, now: Tick) -> Result<Rows>;
}

impl Table for Reports {
    fn for_the_log(&self) -> serde_json::Value {
        serde_json::json!({"reports": {"key": self.key}})
    }

    fn copied_bytes(&self) -> usize {
        let attributes = if let [lone] = &self.attributes[..] { lone.len() } else { 0 };
        let texts = [&self.name, &self.r#type, &self.tags];
        let label: usize = texts.iter().filter(|it| it.len() == 1).map(|it| it[0].len()).sum();
        // Longer ones are refused, and so not copied.
        attributes.min(ATTRIBUTE_BYTES_MAX) + label.min(LABEL_BYTES_MAX)
    }

    fn row_count(&self) -> usize {
        self.key.len()
    }

    fn is_undated(&self) -> bool {
        self.tick.is_empty()
    }

    fn rows(&self, world: &World, now: Tick) -> Result<Rows> {
        let lengths = [
            ("tick", self.tick.len()),
            ("x_m", self.x_m.len()),
            ("y_m", self.y_m.len()),
            ("lon", self.lon.len()),
            ("lat", self.lat.len()),
            ("vx_mps", self.vx_mps.len()),
            ("vy_mps", self.vy_mps.len()),
            ("altitude_m", self.altitude_m.len()),
            ("heading_deg", self.heading_deg.len()),
            ("kind", self.kind.len()),
            ("attributes", self.attributes.len()),
            ("name", self.name.len()),
            ("type", self.r#type.len()),
            ("priority", self.priority.len()),
            ("tags", self.tags.len()),
        ];
        let tolerance_m = within("tolerance_m", self.tolerance_m, 0.0, 1e6, "metres")?;
        let rows = read(&self.key, &lengths, |row| self.statement(row, world, now))?;
        Ok(Rows { rows, tolerance_mm: thousandths(tolerance_m) as u32 })
    }
}

impl Reports {
    fn statement(&self, row: usize, world: &World, now: Tick) -> Result<Statement> {
        let number = |column: &[f64]| cell(column, row).copied();
        let [x_m, y_m, lon, lat] =
            [&self.x_m, &self.y_m, &self.lon, &self.lat].map(|it| number(it));
        let at = point(world, "place", Some(&Place { x_m, y_m, lon, lat }))?;
        let [east, north] = [&self.vx_mps, &self.vy_mps].map(|it| number(it).unwrap_or(0.0));
        let (speed, most) = ((east * east + north * north).sqrt(), f64::from(SPEED_MAX) / 1e3);
        within("vx_mps and vy_mps", speed, 0.0, most, "metres a second together")?;
        let optional = |name, column, most: f64, unit| {
            let given = number(column).filter(|it| !it.is_nan());
            given.map(|it| within(name, it, -most, most, unit)).transpose()
        };
        let fix = Fix {
            tick: cell(&self.tick, row).copied().map_or(now, Tick),
            altitude: optional("altitude_m", &self.altitude_m, ALTITUDE_M_MAX, "metres")?
                .map(thousandths),
            heading: optional("heading_deg", &self.heading_deg, 360.0, "degrees")?
                .map(centidegrees),
        };
        let velocity = Velocity { x: thousandths(east), y: thousandths(north) };
        Ok(Statement::Position {
            report: PositionReport { at, velocity, fix },
            kind: cell(&self.kind, row).map_or(Ok(Kind::Vehicle), |it| kind("kind", *it))?,
            attributes: attributes(cell(&self.attributes, row).map_or(&[], |it| it))?,
            label: self.label(row)?,
        })
    }

    fn label(&self, row: usize) -> Result<Label> {
        let [name, r#type] =
            [&self.name, &self.r#type].map(|it| cell(it, row).map_or("", String::as_str));
        let priority = cell(&self.priority, row).copied().unwrap_or_default();
        labels::label(
            name,
            r#type,
            priority,
            cell(&self.tags, row).map_or(&[], std::slice::from_ref),
        )
    }
}

impl Table for Removals {
    fn for_the_log(&self) -> serde_json::Value {
        serde_json::json!({"removals": {"key": self.key}})
    }

    fn row_count(&self) -> usize {
        self.key.len()
    }

    fn is_undated(&self) -> bool {
        self.tick.is_empty()
    }

    fn rows(&self, _: &World, now: Tick) -> Result<Rows> {
        let removal =
            |row| Ok(Statement::Removal(cell(&self.tick, row).copied().map_or(now, Tick)));
        let rows = read(&self.key, &[("tick", self.tick.len())], removal)?;
        Ok(Rows { rows, tolerance_mm: 0 })
    }
}

/// In JSON, unlike in protobuf, a column with no cells is not the same as none. To date its rows now would
/// let them supersede every row that has a date.
pub fn check_json_ticks(table: &impl Table, json: &[u8]) -> Result<()> {
    #[derive(Deserialize)]
    struct Dated {
        tick: Option<IgnoredAny>,
    }
    let has_column = || matches!(serde_json::from_slice(json), Ok(Dated { tick: Some(_) }));
    match table.row_count() > 0 && table.is_undated() && has_column() {
        true => Err(misfit("tick", 0, table.row_count())),
        false => Ok(()),
    }
}

fn misfit(name: &str, length: usize, keys: usize) -> Error {
    Error::invalid(format!(
        "{name}: give one value, or one for each of the {keys} keys, not {length}"
    ))
}

pub fn key(text: &str) -> Result<EntityKey> {
    text.parse().map_err(|why| Error::invalid(format!("key: {why}")))
}

fn read(
    keys: &[String],
    lengths: &[(&str, usize)],
    statement: impl Fn(usize) -> Result<Statement>,
) -> Result<Vec<Result<KeyRow>>> {
    let count = keys.len();
    if count > ROWS_MAX {
        return Err(Code::TooLarge.because(format!("send at most {ROWS_MAX} rows, not {count}")));
    }
    if let Some((name, length)) = lengths.iter().find(|(_, length)| ![0, 1, count].contains(length))
    {
        return Err(misfit(name, *length, count));
    }
    let row =
        |(row, text): (usize, &String)| Ok(KeyRow { key: key(text)?, statement: statement(row)? });
    Ok(keys.iter().enumerate().map(row).collect())
}

fn cell<T>(column: &[T], row: usize) -> Option<&T> {
    column.get(row).or(column.first())
}

fn thousandths(value: f64) -> i32 {
    (value * 1e3).round() as i32
}
