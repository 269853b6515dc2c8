//! RFC 7946: one collection of points, written a feature to a line.

use std::{fs::File, io::Write, mem};

use anyhow::Result;
use baton_protocol::World;
use baton_setup::wall_time;
use rayon::{iter::ParallelIterator, slice::ParallelSlice};
use serde::Serialize;

use super::{
    columns::{Column, Sink, Values},
    row::Row,
};

/// What one core turns into text at a time.
const ROWS_AT_ONCE: usize = 4_096;

struct GeoJson {
    file: File,
    columns: Vec<Column>,
    is_empty: bool,
}

pub fn open(world: &World, mut file: File, columns: Vec<Column>) -> Result<Box<dyn Sink>> {
    write!(file, r#"{{"type":"FeatureCollection","world":"{}","features":["#, world.id())?;
    Ok(Box::new(GeoJson { file, columns, is_empty: true }))
}

impl Sink for GeoJson {
    fn write(&mut self, rows: &[Row]) -> Result<()> {
        let text = |rows: &[Row]| {
            let mut text = Vec::new();
            rows.iter().try_for_each(|row| feature(&mut text, &self.columns, row)).map(|()| text)
        };
        for text in rows.par_chunks(ROWS_AT_ONCE).map(text).collect::<Result<Vec<_>>>()? {
            // The first feature needs no comma.
            self.file.write_all(&text[mem::take(&mut self.is_empty).into()..])?;
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> Result<()> {
        Ok(writeln!(self.file, "\n]}}")?)
    }
}

fn feature(text: &mut Vec<u8>, columns: &[Column], row: &Row) -> Result<()> {
    text.extend(b",\n{\"type\":\"Feature\",\"geometry\":");
    match row.subject.as_ref().map(|subject| subject.lon_lat) {
        // Nine places are a tenth of a millimetre, so a load finds the very same point.
        Some([lon, lat]) => {
            write!(text, r#"{{"type":"Point","coordinates":[{lon:.9},{lat:.9}]}}"#)?
        }
        None => text.extend(b"null"),
    }
    text.extend(br#","properties":{"#);
    for &Column { name, values, .. } in columns {
        match values {
            Values::Small(of) => property(text, name, of(row)),
            Values::Integer(of) => property(text, name, of(row)),
            Values::Time(of) => property(text, name, of(row).map(wall_time)),
            Values::Real(of) => property(text, name, of(row)),
            Values::Text(of) => property(text, name, of(row)),
            Values::Bytes(of) => property(text, name, of(row).map(hex::encode)),
            Values::Degrees(_) | Values::Geometry => continue,
        }?;
    }
    text.pop();
    text.extend(b"}}");
    Ok(())
}

/// With a comma after it.
fn property(text: &mut Vec<u8>, name: &str, value: impl Serialize) -> Result<()> {
    [b"\"", name.as_bytes(), b"\":"].into_iter().for_each(|bytes| text.extend(bytes));
    serde_json::to_writer(&mut *text, &value)?;
    text.push(b',');
    Ok(())
}
