//! GeoParquet, through the column writers: Arrow would add much to the build and nothing to the file.

use std::{fs::File, sync::Arc};

use anyhow::Result;
use baton_protocol::World;
use bytes::Bytes;
use parquet::{
    basic::Compression,
    column::writer::{ColumnCloseResult, ColumnWriterImpl},
    data_type::{ByteArray, ByteArrayType, DataType, DoubleType, Int32Type, Int64Type},
    file::{
        metadata::KeyValue,
        properties::{WriterProperties, WriterPropertiesPtr},
        writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite},
    },
    schema::{parser::parse_message_type, types::ColumnDescPtr},
};
use rayon::{
    iter::{IndexedParallelIterator, IntoParallelRefIterator, ParallelIterator},
    slice::ParallelSlice,
};

use super::{
    columns::{Column, Sink, Values},
    row::Row,
};

/// With no `crs`, it is in longitude and latitude on WGS 84.
const GEO: &str = r#"{"version":"1.1.0","primary_column":"geometry","columns":{"geometry":{"encoding":"WKB","geometry_types":["Point"]}}}"#;
const GROUP_ROWS: usize = 1 << 17;

struct Parquet {
    file: SerializedFileWriter<File>,
    columns: Vec<Column>,
}

pub fn open(world: &World, file: File, columns: Vec<Column>) -> Result<Box<dyn Sink>> {
    let world = KeyValue::new("baton.world".into(), world.id().to_string());
    let properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_key_value_metadata(Some(vec![world, KeyValue::new("geo".into(), GEO.to_owned())]));
    let fields = String::from_iter(columns.iter().map(declaration));
    let schema = Arc::new(parse_message_type(&format!("message entities {{ {fields} }}"))?);
    let file = SerializedFileWriter::new(file, schema, Arc::new(properties.build()))?;
    Ok(Box::new(Parquet { file, columns }))
}

fn declaration(Column { name, values, is_required }: &Column) -> String {
    let (physical, logical) = match values {
        Values::Small(_) => ("int32", ""),
        Values::Integer(_) => ("int64", ""),
        Values::Time(_) => ("int64", "(TIMESTAMP(MICROS, true))"),
        Values::Real(_) | Values::Degrees(_) => ("double", ""),
        Values::Text(_) => ("binary", "(STRING)"),
        Values::Bytes(_) | Values::Geometry => ("binary", ""),
    };
    format!("{} {physical} {name} {logical};", if *is_required { "required" } else { "optional" })
}

impl Sink for Parquet {
    /// Each column of each group is encoded by itself, on any core.
    fn write(&mut self, rows: &[Row]) -> Result<()> {
        let (descriptors, properties) =
            (self.file.schema_descr().columns(), self.file.properties());
        let group = |rows| {
            let columns = self.columns.par_iter().zip(descriptors);
            columns
                .map(|(it, descriptor)| Chunk { descriptor, properties, rows }.of(it.values))
                .collect()
        };
        for chunks in rows.par_chunks(GROUP_ROWS).map(group).collect::<Result<Vec<Vec<_>>>>()? {
            let mut group = self.file.next_row_group()?;
            chunks
                .into_iter()
                .try_for_each(|(bytes, closed)| group.append_column(&bytes, closed))?;
            group.close()?;
        }
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<()> {
        Ok(self.file.close().map(drop)?)
    }
}

/// One column of one group of rows.
struct Chunk<'a> {
    descriptor: &'a ColumnDescPtr,
    properties: &'a WriterPropertiesPtr,
    rows: &'a [Row<'a>],
}

type Encoded = (Bytes, ColumnCloseResult);

impl Chunk<'_> {
    fn of(&self, values: Values) -> Result<Encoded> {
        let rows = self.rows.iter();
        let places = self.rows.iter().map(|row| Some(row.subject.as_ref()?.lon_lat));
        match values {
            Values::Small(of) => self.encode::<Int32Type>(rows.map(of)),
            Values::Integer(of) | Values::Time(of) => self.encode::<Int64Type>(rows.map(of)),
            Values::Real(of) => self.encode::<DoubleType>(rows.map(of)),
            Values::Text(of) => self.encode_bytes(rows.map(of)),
            Values::Bytes(of) => self.encode_bytes(rows.map(of)),
            Values::Degrees(axis) => self.encode::<DoubleType>(places.map(|it| Some(it?[axis]))),
            Values::Geometry => self.encode_bytes(places.map(|it| it.map(well_known_point))),
        }
    }

    /// The values share one allocation.
    fn encode_bytes(
        &self,
        values: impl Iterator<Item = Option<impl AsRef<[u8]>>>,
    ) -> Result<Encoded> {
        let mut all = Vec::new();
        let ranges = Vec::from_iter(values.map(|value| {
            let start = all.len();
            all.extend_from_slice(value?.as_ref());
            Some(start..all.len())
        }));
        let all = Bytes::from(all);
        let value = |range| ByteArray::from(all.slice(range));
        self.encode::<ByteArrayType>(ranges.into_iter().map(|range| range.map(value)))
    }

    fn encode<T: DataType>(&self, values: impl Iterator<Item = Option<T::T>>) -> Result<Encoded> {
        let (mut present, mut is_present) = (Vec::with_capacity(self.rows.len()), Vec::new());
        for value in values {
            is_present.push(i16::from(value.is_some()));
            present.extend(value);
        }
        let mut bytes = TrackedWrite::new(Vec::new());
        let pages = Box::new(SerializedPageWriter::new(&mut bytes));
        let mut writer =
            ColumnWriterImpl::<T>::new(self.descriptor.clone(), self.properties.clone(), pages);
        writer.write_batch(&present, Some(&is_present), None)?;
        let closed = writer.close()?;
        Ok((bytes.into_inner()?.into(), closed))
    }
}

/// Little-endian, and then the type of a point.
fn well_known_point([lon, lat]: [f64; 2]) -> [u8; 21] {
    let mut point = [0; 21];
    point[..2].fill(1);
    point[5..].copy_from_slice([lon, lat].map(f64::to_le_bytes).as_flattened());
    point
}
