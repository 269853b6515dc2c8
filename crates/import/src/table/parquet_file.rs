//! A Parquet file's rows, as pandas, GeoPandas, Polars, DuckDB and GDAL write them.

mod arrow;
mod declared;
mod range_index;

use std::{collections::BTreeMap, fs::File, path::Path};

use baton_setup::FileError;
use declared::{Declared, Meaning};
use parquet::{
    column::reader::get_typed_column_reader,
    data_type::FixedLenByteArrayType,
    errors::ParquetError,
    file::reader::{FileReader, SerializedFileReader},
    record::Field,
    schema::types::Type,
};
use range_index::RangeIndex;
use serde_json::{Value, json};

use super::{Cell, ColumnsRead, Layout, Take, cell::DAY_S, crs, header::Header};

/// An error names its row, counting from 1.
pub fn read(path: &Path, layout: &Layout, take: Take) -> Result<ColumnsRead, FileError> {
    let wrong = |problem: String| FileError::new(path, problem);
    let file = File::open(path).map_err(|error| wrong(error.to_string()))?;
    let file = SerializedFileReader::new(file).map_err(|error| wrong(error.to_string()))?;
    let schema = file.metadata().file_metadata().schema();
    let Declared { geometry, meanings, systems } =
        Declared::read(file.metadata().file_metadata()).map_err(wrong)?;
    let mut names = Vec::from_iter(schema.get_fields().iter().map(|it| it.name().to_owned()));
    let (index, index_place) = (RangeIndex::of(file.metadata().file_metadata()), names.len());
    names.extend(index.iter().map(|it| it.name.clone()));
    if !layout.is_header(names.iter().map(String::as_str).chain(geometry.map(|_| "geometry"))) {
        return Err(wrong(layout.no_header()));
    }
    let mut header = Header::new(layout, names, geometry).map_err(wrong)?;
    // If none of its geometries is read, `lon` and `lat` may have been taken from any.
    match header.known().find_map(|place| systems.get(&header.names[place])) {
        Some(system) => crs::check(system).map_err(wrong)?,
        None => systems.values().try_for_each(crs::check).map_err(wrong)?,
    }

    // The others are not read at all, since the reader panics on some types, such as an interval.
    let mut places = Vec::from_iter(header.known().chain(header.lookalikes()));
    places.retain(|place| *place != index_place && !matches!(meanings[*place], Meaning::Unread(_)));
    places.sort_unstable();
    places.dedup();
    let intervals = places.extract_if(.., |place| matches!(meanings[*place], Meaning::Interval));
    let intervals = intervals.map(|place| Ok((place, read_intervals(&file, place)?)));
    let intervals = intervals.collect::<Result<BTreeMap<_, _>, ParquetError>>();
    let intervals = intervals.map_err(|error| wrong(error.to_string()))?;
    let fields = Vec::from_iter(places.iter().map(|place| schema.get_fields()[*place].clone()));
    if fields.is_empty() {
        return Err(wrong("its columns must hold text, bytes or numbers".into()));
    }
    let chosen = Type::group_type_builder(schema.name()).with_fields(fields).build();
    let chosen = chosen.map_err(|error| wrong(error.to_string()))?;
    let rows = file.get_row_iter(Some(chosen)).map_err(|error| wrong(error.to_string()))?;
    for (row, number) in rows.zip(1_usize..) {
        let given = row.map_err(|error| error.to_string()).and_then(|row| {
            let field = |place| row.get_column_iter().nth(places.binary_search(&place).ok()?);
            let cell = |place| match intervals.get(&place) {
                Some(cells) => cells.get(number - 1).cloned().unwrap_or(Cell::Other("cut short")),
                None if place == index_place => {
                    index.as_ref().map_or(Cell::Empty, |it| it.cell(number - 1))
                }
                None => cell_of(field(place).map(|(_, it)| it), meanings[place]),
            };
            header.give((None, None), cell, take)
        });
        given.map_err(|it| FileError { key: Some(format!("row {number}")), ..wrong(it) })?;
    }
    let mut read = ColumnsRead::new(path);
    header.add_to(&mut read);
    Ok(read)
}

/// A whole column, since the reader of rows cannot read these.
fn read_intervals(file: &impl FileReader, place: usize) -> Result<Vec<Cell>, ParquetError> {
    let schema = file.metadata().file_metadata().schema_descr();
    let leaf =
        (0..schema.num_columns()).filter(|it| schema.get_column_root_idx(*it) < place).count();
    let mut cells = Vec::new();
    for group in 0..file.num_row_groups() {
        let reader = file.get_row_group(group)?.get_column_reader(leaf)?;
        let mut reader = get_typed_column_reader::<FixedLenByteArrayType>(reader);
        let mut value = Vec::new();
        while reader.read_records(1, Some(&mut Vec::new()), None, &mut value)?.0 == 1 {
            let count = |bytes: &[u8; 4]| f64::from(i32::from_le_bytes(*bytes));
            cells.push(value.pop().map_or(Cell::Empty, |it| match it.data().as_chunks().0 {
                [[0, 0, 0, 0], days, ms] => {
                    Cell::from_seconds(count(days) * DAY_S + count(ms) / 1e3)
                }
                _ => Cell::Other("an interval of months"),
            }));
        }
    }
    Ok(cells)
}

fn cell_of(field: Option<&Field>, meaning: Meaning) -> Cell {
    match (field, meaning) {
        (_, Meaning::Unread(what)) => Cell::Other(what),
        (None | Some(Field::Null), _) => Cell::Empty,
        (Some(field), Meaning::Shape(shape)) => {
            Cell::Object(json!({ "type": shape, "coordinates": coordinates(field) }))
        }
        (Some(Field::Long(count) | Field::TimeMicros(count)), Meaning::Duration { per_second }) => {
            Cell::from_seconds(*count as f64 / per_second)
        }
        (Some(Field::TimeMillis(ms)), _) => Cell::from_seconds(f64::from(*ms) / 1e3),
        (Some(Field::TimeMicros(us)), _) => Cell::from_seconds(*us as f64 / 1e6),
        (Some(Field::Bytes(bytes)), _) if bytes.is_empty() => Cell::Empty,
        (Some(Field::Bytes(bytes)), _) => Cell::Bytes(bytes.data().into()),
        (Some(Field::ListInternal(list)), _) => Cell::List(Vec::from_iter(
            list.elements()
                .iter()
                .filter_map(|it| Some(cell_of(Some(it), meaning).text().ok()?.into())),
        )),
        (Some(Field::Str(text)), _) => Cell::from_text(text),
        (Some(Field::Double(number)), _) => Cell::from_number(*number),
        (Some(Field::Float(number)), _) => Cell::from_number((*number).into()),
        (Some(number @ (Field::Decimal(_) | Field::Float16(_))), _) => {
            number.to_string().parse().map_or(Cell::Other("an odd number"), Cell::from_number)
        }
        // A whole number keeps its digits, since a name may have more than a float keeps.
        (Some(other), _) => Cell::from_text(&other.to_string()),
    }
}

/// GeoArrow nests its lists as GeoJSON does, and has a group for a position.
fn coordinates(field: &Field) -> Value {
    match field {
        Field::ListInternal(list) => list.elements().iter().map(coordinates).collect(),
        Field::Group(position) => position.get_column_iter().map(|it| coordinates(it.1)).collect(),
        Field::Double(number) => (*number).into(),
        _ => Value::Null,
    }
}
