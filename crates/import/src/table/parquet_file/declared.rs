//! What a Parquet file says of its own columns: in their types, and in GeoParquet's and Arrow's metadata.

use std::collections::BTreeMap;

use parquet::{
    basic::{ConvertedType, LogicalType, Repetition, TimeUnit, Type as PhysicalType},
    file::metadata::FileMetaData,
    schema::types::Type,
};
use serde_json::Value;

use super::arrow::Arrow;
use crate::table::crs;

pub struct Declared {
    /// The place of the geometry.
    pub geometry: Option<usize>,
    /// By place.
    pub meanings: Vec<Meaning>,
    /// The coordinate systems of GeoArrow's geometries, by column.
    pub systems: BTreeMap<String, Value>,
}

#[derive(Clone, Copy)]
pub enum Meaning {
    Plain,
    /// A count of this unit.
    Duration {
        per_second: f64,
    },
    /// Months, days and milliseconds, as DuckDB writes a duration.
    Interval,
    /// A geometry in GeoArrow's encoding, by its name in GeoJSON.
    Shape(&'static str),
    /// No column takes it. This is what to call it.
    Unread(&'static str),
}

impl Declared {
    pub fn read(file: &FileMetaData) -> Result<Self, String> {
        let columns = file.schema().get_fields();
        let geo = metadata(file, "geo").map(serde_json::from_str::<Value>).transpose();
        let geo = geo.map_err(|error| format!("its GeoParquet metadata is damaged: {error}"))?;
        let geo = geo.unwrap_or_default();
        let arrow = metadata(file, "ARROW:schema").map_or(Some(Arrow::default()), Arrow::read);
        let Arrow { durations, systems } = arrow.ok_or("its Arrow metadata is damaged")?;
        let meaning = |column: &Type| match durations.get(column.name()) {
            Some(&per_second) => Meaning::Duration { per_second },
            None => meaning_of(column),
        };
        let mut meanings = Vec::from_iter(columns.iter().map(|column| meaning(column)));

        let primary = columns.iter().position(|it| geo["primary_column"] == it.name());
        let geometry = primary.or_else(|| columns.iter().position(|it| own_crs(it).is_some()));
        if let Some(place) = geometry {
            let described = &geo["columns"][columns[place].name()];
            crs::check(&described["crs"])?;
            if let Some(crs) = own_crs(&columns[place]).flatten() {
                let kept = crs.strip_prefix("projjson:").and_then(|key| metadata(file, key));
                crs::check(&serde_json::from_str(kept.unwrap_or(crs)).unwrap_or(crs.into()))?;
            }
            match described["encoding"].as_str().unwrap_or("WKB") {
                "WKB" | "WKT" => {}
                encoding => meanings[place] = shape_of(encoding, &columns[place]),
            }
        }
        Ok(Self { geometry, meanings, systems })
    }
}

pub fn metadata<'a>(file: &'a FileMetaData, key: &str) -> Option<&'a str> {
    file.key_value_metadata()?.iter().find(|it| it.key == key)?.value.as_deref()
}

/// For a column of Parquet's own types for geometry, the system that it names, if it names one.
fn own_crs(column: &Type) -> Option<Option<&str>> {
    match column.get_basic_info().logical_type_ref()? {
        LogicalType::Geometry(it) => Some(it.crs.as_deref()),
        LogicalType::Geography(it) => Some(it.crs.as_deref()),
        _ => None,
    }
}

fn shape_of(encoding: &str, column: &Type) -> Meaning {
    fn is_of_doubles(column: &Type) -> bool {
        match column.is_primitive() {
            true => column.get_physical_type() == PhysicalType::DOUBLE,
            false => column.get_fields().iter().all(|it| is_of_doubles(it)),
        }
    }
    let shapes = ["Point", "LineString", "MultiPoint", "MultiLineString"];
    let shape = shapes.into_iter().find(|it| it.eq_ignore_ascii_case(encoding));
    shape.filter(|_| is_of_doubles(column)).map_or(Meaning::Unread("another shape"), Meaning::Shape)
}

/// In the standard three levels. If all of a column's lists are empty, their items have no type.
fn is_list_of_texts(column: &Type) -> bool {
    fn only_field(group: &Type) -> Option<&Type> {
        (group.is_group() && group.get_fields().len() == 1).then(|| &*group.get_fields()[0])
    }
    let repeats = |it: &Type| it.get_basic_info().repetition() == Repetition::REPEATED;
    let is_text = |item: &Type| {
        let info = item.get_basic_info();
        info.converted_type() == ConvertedType::UTF8
            || info.logical_type_ref() == Some(&LogicalType::Unknown)
    };
    let item = only_field(column).filter(|it| repeats(it)).and_then(only_field);
    column.get_basic_info().converted_type() == ConvertedType::LIST && item.is_some_and(is_text)
}

fn meaning_of(column: &Type) -> Meaning {
    let info = column.get_basic_info();
    if is_list_of_texts(column) {
        return Meaning::Plain;
    }
    if !column.is_primitive() || info.repetition() == Repetition::REPEATED {
        return Meaning::Unread("a list or a group");
    }
    match (info.logical_type_ref(), info.converted_type()) {
        (Some(LogicalType::Time(it)), _) if it.unit == TimeUnit::NANOS => {
            Meaning::Duration { per_second: 1e9 }
        }
        (_, ConvertedType::INTERVAL) => Meaning::Interval,
        (_, ConvertedType::TIMESTAMP_MILLIS | ConvertedType::TIMESTAMP_MICROS)
        | (Some(LogicalType::Timestamp(_)), _)
        | (_, ConvertedType::DATE) => Meaning::Unread("a date"),
        _ => Meaning::Plain,
    }
}
