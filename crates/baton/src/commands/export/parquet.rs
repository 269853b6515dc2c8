//! GeoParquet, through the column writers: Arrow would add much to the build and nothing to the file.

use std::{fs::File, sync::Arc};

use anyhow::{Context, Result};
use baton_protocol::World;
use parquet::{
    basic::Compression,
    data_type::{ByteArrayType, DataType, DoubleType, Int32Type, Int64Type},
    file::{
        metadata::KeyValue,
        properties::WriterProperties,
        writer::{SerializedFileWriter, SerializedRowGroupWriter},
    },
    schema::parser::parse_message_type,
};

use super::row::{Row, Sink};

/// In the order of [`Parquet::write_group`].
const SCHEMA: &str = "message entities {
    required int64 tick;
    optional int64 time (TIMESTAMP(MICROS, true));
    required double exercise_s;
    required int64 entity;
    required binary kind (STRING);
    required binary agency (STRING);
    required int32 region;
    required double lon;
    required double lat;
    required double x_m;
    required double y_m;
    required int64 hops;
    required binary status (STRING);
    optional int64 aboard;
    required binary attributes;
    required binary geometry;
}";
/// With no `crs`, it is in longitude and latitude on WGS 84.
const GEO: &str = r#"{"version":"1.1.0","primary_column":"geometry","columns":{"geometry":{"encoding":"WKB","geometry_types":["Point"]}}}"#;
/// What is held in memory at once.
const GROUP_ROWS: usize = 1 << 17;

struct Parquet {
    file: SerializedFileWriter<File>,
    rows: Vec<Row>,
}

pub fn open(world: &World, file: File) -> Result<Box<dyn Sink>> {
    let world = KeyValue::new("baton.world".into(), world.id().to_string());
    let properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_key_value_metadata(Some(vec![world, KeyValue::new("geo".into(), GEO.to_owned())]));
    let schema = Arc::new(parse_message_type(SCHEMA)?);
    let file = SerializedFileWriter::new(file, schema, Arc::new(properties.build()))?;
    Ok(Box::new(Parquet { file, rows: Vec::new() }))
}

impl Sink for Parquet {
    fn add(&mut self, row: Row) -> Result<()> {
        if self.rows.len() == GROUP_ROWS {
            self.write_group()?;
            self.rows.clear();
        }
        self.rows.push(row);
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> Result<()> {
        self.write_group()?;
        Ok(self.file.close().map(drop)?)
    }
}

impl Parquet {
    fn write_group(&mut self) -> Result<()> {
        let mut group = Group { writer: self.file.next_row_group()?, rows: &self.rows };
        group.column::<Int64Type>(|row| Some(row.tick.0.into()))?;
        group.column::<Int64Type>(|row| row.unix_us)?;
        group.column::<DoubleType>(|row| Some(row.exercise_s))?;
        group.column::<Int64Type>(|row| Some(row.entity.0.cast_signed()))?;
        group.column::<ByteArrayType>(|row| Some(row.kind.as_str().into()))?;
        group.column::<ByteArrayType>(|row| Some(row.agency.as_str().into()))?;
        group.column::<Int32Type>(|row| Some(row.region.0.into()))?;
        group.column::<DoubleType>(|row| Some(row.lon_lat[0]))?;
        group.column::<DoubleType>(|row| Some(row.lon_lat[1]))?;
        group.column::<DoubleType>(|row| Some(row.x_m))?;
        group.column::<DoubleType>(|row| Some(row.y_m))?;
        group.column::<Int64Type>(|row| Some(row.hops.into()))?;
        group.column::<ByteArrayType>(|row| Some(row.status.into()))?;
        group.column::<Int64Type>(|row| row.aboard.map(|vehicle| vehicle.0.cast_signed()))?;
        group.column::<ByteArrayType>(|row| Some(row.attributes.to_vec().into()))?;
        group.column::<ByteArrayType>(|row| Some(well_known_point(row.lon_lat).into()))?;
        group.writer.close()?;
        Ok(())
    }
}

/// Little-endian, and then the type of a point.
fn well_known_point([lon, lat]: [f64; 2]) -> Vec<u8> {
    [&[1, 1, 0, 0, 0][..], &lon.to_le_bytes(), &lat.to_le_bytes()].concat()
}

struct Group<'a> {
    writer: SerializedRowGroupWriter<'a, File>,
    rows: &'a [Row],
}

impl Group<'_> {
    /// Writes the schema's next column. `None` is null.
    fn column<T: DataType>(&mut self, value: fn(&Row) -> Option<T::T>) -> Result<()> {
        let mut column = self.writer.next_column()?.context("the schema lacks a column")?;
        let (mut values, mut is_present) = (Vec::new(), Vec::new());
        for value in self.rows.iter().map(value) {
            is_present.push(i16::from(value.is_some()));
            values.extend(value);
        }
        column.typed::<T>().write_batch(&values, Some(&is_present), None)?;
        Ok(column.close()?)
    }
}
