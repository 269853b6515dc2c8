//! A column that pandas keeps in a file's metadata alone: an index of evenly spaced whole numbers.

use parquet::file::metadata::FileMetaData;
use serde_json::Value;

use super::declared::metadata;
use crate::table::Cell;

pub struct RangeIndex {
    pub name: String,
    /// Its first number and its step. A program that drops or adds rows may leave the metadata as it
    /// was, and then there are none.
    numbers: Option<(i128, i128)>,
}

impl RangeIndex {
    /// One with no name only counts the rows. One that is a column too is read from that.
    pub fn of(file: &FileMetaData) -> Option<Self> {
        // Python writes NaN in JSON, as in a frame's `attrs`, so only the list of indexes is parsed.
        let (_, rest) = metadata(file, "pandas")?.split_once("\"index_columns\":")?;
        let indexes = serde_json::Deserializer::from_str(rest).into_iter::<Value>().next()?.ok()?;
        let index = indexes.as_array()?.iter().find(|it| it["kind"] == "range")?;
        let name = index["name"].as_str()?;
        let number = |key| index[key].as_i64().map(i128::from);
        let (start, stop, step) = (number("start")?, number("stop")?, number("step")?);
        let rows = (stop - start + step - step.signum()).checked_div(step)?.max(0);
        let numbers = (rows == file.num_rows().into()).then_some((start, step));
        let is_column = file.schema().get_fields().iter().any(|it| it.name() == name);
        (!is_column).then(|| Self { name: name.into(), numbers })
    }

    /// Rows count from 0.
    pub fn cell(&self, row: usize) -> Cell {
        match self.numbers {
            Some((start, step)) => Cell::Text((start + step * row as i128).to_string()),
            None => Cell::Other("pandas' index of other rows. Save it after reset_index()"),
        }
    }
}
