//! A Parquet file's rows, as pandas, GeoPandas and DuckDB write them.

use std::{fs::File, path::Path};

use baton_setup::{Feature, FileError};
use geo_traits::{CoordTrait, GeometryTrait, GeometryType, LineStringTrait, PointTrait};
use parquet::{
    basic::{Compression, ConvertedType},
    errors::ParquetError,
    file::{
        metadata::ParquetMetaData,
        reader::{FileReader, SerializedFileReader},
    },
    record::{Field, Row},
    schema::types::{Type, TypePtr},
};
use serde_json::Value;

/// Gives each row to `take`, and says which it was, counting from 1, if `take` fails.
pub fn read(
    path: &Path,
    mut take: impl FnMut(Feature) -> Result<(), String>,
) -> Result<(), FileError> {
    let file = File::open(path).map_err(|error| FileError::new(path, error))?;
    let file = SerializedFileReader::new(file).map_err(|error| FileError::new(path, error))?;
    check_compression(file.metadata()).map_err(|problem| FileError::new(path, problem))?;
    let columns = known_columns(file.metadata().file_metadata().schema());
    let rows = columns.and_then(|columns| file.get_row_iter(Some(columns)));
    rows.map_err(|error| FileError::new(path, error))?.zip(1_u64..).try_for_each(|(row, number)| {
        let taken = row.map_err(|error| error.to_string()).and_then(feature).and_then(&mut take);
        taken.map_err(|problem| FileError {
            key: Some(format!("row {number}")),
            ..FileError::new(path, problem)
        })
    })
}

/// The program is built with only these ways to decompress.
fn check_compression(file: &ParquetMetaData) -> Result<(), String> {
    let chunks = file.row_groups().iter().flat_map(|group| group.columns());
    let mut read = chunks.filter(|it| Feature::COLUMNS.contains(&&*it.column_path().string()));
    read.try_for_each(|chunk| match chunk.compression() {
        Compression::UNCOMPRESSED | Compression::SNAPPY | Compression::ZSTD(_) => Ok(()),
        _ => {
            Err("its compression is not supported: write it with snappy or zstd, or with none"
                .into())
        }
    })
}

/// The others are not read at all, since the reader panics on some types, such as an interval.
fn known_columns(schema: &Type) -> Result<Type, ParquetError> {
    let is_known = |column: &&TypePtr| Feature::COLUMNS.contains(&column.name());
    let columns = Vec::from_iter(schema.get_fields().iter().filter(is_known).cloned());
    let is_odd = |column: &&TypePtr| {
        !column.is_primitive()
            || column.get_basic_info().converted_type() == ConvertedType::INTERVAL
    };
    let problem = match columns.iter().find(is_odd) {
        Some(odd) => format!("the column {} must hold text, bytes or numbers", odd.name()),
        None if columns.is_empty() => "there is no column kind".into(),
        None => return Type::group_type_builder(schema.name()).with_fields(columns).build(),
    };
    Err(ParquetError::General(problem))
}

fn feature(row: Row) -> Result<Feature, String> {
    let mut feature = Feature::default();
    for (column, field) in row.into_columns() {
        let value = match field {
            Field::Bytes(bytes) if column == "geometry" => {
                feature.lon_lats =
                    lon_lats(bytes.data()).ok_or("geometry: must be a point or a line")?;
                continue;
            }
            Field::Null => continue,
            Field::Bytes(bytes) if column == "attributes" => hex::encode(bytes.data()).into(),
            // Some writers do not mark a column of text as such.
            Field::Bytes(bytes) => bytes.as_utf8().map_or(Value::Bool(false), Value::from),
            Field::Str(text) => text.into(),
            // Every kind of number prints as one. NaN is how pandas leaves a cell empty.
            other => {
                let number = other.to_string().parse::<f64>().ok().filter(|it| !it.is_infinite());
                number.map_or(Value::Bool(false), Value::from)
            }
        };
        feature.properties.insert(column, value);
    }
    Ok(feature)
}

/// GeoParquet keeps a geometry as well-known binary.
fn lon_lats(bytes: &[u8]) -> Option<Vec<[f64; 2]>> {
    match wkb::reader::read_wkb(bytes).ok()?.as_type() {
        GeometryType::Point(point) => point.coord().map(|at| vec![at.x_y().into()]),
        GeometryType::LineString(line) => Some(line.coords().map(|at| at.x_y().into()).collect()),
        _ => None,
    }
}
