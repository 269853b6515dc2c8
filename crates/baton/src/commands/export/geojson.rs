//! RFC 7946: one collection of points, written a feature to a line.

use std::{
    fs::File,
    io::{BufWriter, Write},
    mem,
};

use anyhow::Result;
use baton_protocol::World;

use super::row::{Row, Sink};

struct GeoJson {
    file: BufWriter<File>,
    separator: &'static str,
}

pub fn open(world: &World, file: File) -> Result<Box<dyn Sink>> {
    let mut file = BufWriter::new(file);
    write!(file, r#"{{"type":"FeatureCollection","world":"{}","features":["#, world.id())?;
    Ok(Box::new(GeoJson { file, separator: "\n" }))
}

impl Sink for GeoJson {
    fn add(&mut self, row: Row) -> Result<()> {
        let (file, [lon, lat]) = (&mut self.file, row.lon_lat);
        write!(file, r#"{}{{"type":"Feature","#, mem::replace(&mut self.separator, ",\n"))?;
        // Nine places are a tenth of a millimetre, so a load finds the very same point.
        write!(file, r#""geometry":{{"type":"Point","coordinates":[{lon:.9},{lat:.9}]}},"#)?;
        write!(file, r#""properties":"#)?;
        serde_json::to_writer(&mut *file, &row)?;
        Ok(write!(file, "}}")?)
    }

    fn finish(mut self: Box<Self>) -> Result<()> {
        writeln!(self.file, "\n]}}")?;
        Ok(self.file.flush()?)
    }
}
