//! A table with named columns, from CSV, a workbook, GeoJSON or Parquet. `docs/files.md` has the rules.

mod cell;
mod columns_read;
mod crs;
mod csv_file;
mod geojson;
mod geometry;
mod header;
mod heading;
mod layout;
mod notation;
mod open_document;
mod padding;
mod parquet_file;
mod row;
mod source;
mod workbook;

use std::path::Path;

use baton_setup::FileError;
pub use cell::Cell;
pub use columns_read::ColumnsRead;
pub use crs::check as check_crs;
pub use geojson::without_place;
pub use layout::{Column, Layout, Lookalike};
pub use notation::as_shown;
pub use row::Row;

/// What becomes of each row. An error is given its file and line.
type Take<'a> = &'a mut dyn FnMut(&Row) -> Result<(), String>;

/// Gives each row to `take`. The name's ending says which format it is, and any other is CSV.
pub fn read_table(
    path: &Path,
    layout: &Layout,
    mut take: impl FnMut(&Row) -> Result<(), String>,
) -> Result<ColumnsRead, FileError> {
    match &*source::ending(path) {
        "geojson" | "json" => geojson::read(path, layout, &mut take),
        "parquet" | "geoparquet" => parquet_file::read(path, layout, &mut take),
        "xlsx" | "xlsm" | "xls" | "ods" => workbook::read(path, layout, &mut take),
        _ => csv_file::read(path, layout, &mut take),
    }
}

fn error_at(path: &Path, line: usize, problem: impl std::fmt::Display) -> FileError {
    FileError { line: Some(line), ..FileError::new(path, problem) }
}
