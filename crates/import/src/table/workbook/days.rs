//! Which numbers in a column of seconds may be days. pandas and Polars write a duration to a workbook as a
//! bare number of days, so only its value, its format and the file's writer can tell.

use std::{
    collections::BTreeMap,
    io::{self, Cursor},
};

use calamine::Sheets;
use zip::ZipArchive;

use super::{Cell, Cells, Looks, Workbook, formulas::may_be_uncalculated};
use crate::table::cell::seems_days;

#[derive(Clone, Copy, PartialEq)]
pub enum Format {
    /// As pandas writes a duration: with no decimals in Excel's files, and as a float in OpenDocument.
    PandasDuration,
    /// Polars gives one to each number that is no duration.
    PolarsNumber,
    Other,
}

/// By row and column.
pub type Formats = BTreeMap<(u32, u32), Format>;

impl Format {
    pub fn of(code: &str) -> Option<Self> {
        match code {
            "" | "General" => None,
            "0" => Some(Self::PandasDuration),
            "#,##0;[Red]-#,##0" | "#,##0.000;[Red]-#,##0.000" => Some(Self::PolarsNumber),
            _ => Some(Self::Other),
        }
    }
}

pub struct Signs {
    formats: Formats,
    /// Whether a library wrote the file, and no spreadsheet has saved it since.
    is_from_a_library: bool,
    is_from_polars: bool,
}

impl Signs {
    pub fn of((workbook, bytes): (&Workbook, &[u8]), mut formats: Formats, looks: &Looks) -> Self {
        let about = || {
            let mut archive = ZipArchive::new(Cursor::new(bytes)).ok()?;
            io::read_to_string(archive.by_name("meta.xml").ok()?).ok()
        };
        let is_from_a_library = match workbook {
            Sheets::Xlsx(_) => may_be_uncalculated(bytes).unwrap_or(false),
            Sheets::Ods(_) => about().is_some_and(|it| it.contains("<meta:generator>ODFPY")),
            _ => false,
        };
        if is_from_a_library {
            formats.extend(looks.floats.iter().map(|place| (*place, Format::PandasDuration)));
        }
        let is_from_polars =
            is_from_a_library && formats.values().any(|it| *it == Format::PolarsNumber);
        Self { formats, is_from_a_library, is_from_polars }
    }

    /// The rows from `top` on whose number in this column may be days. A column with a number above
    /// `days_max` is one of seconds.
    pub fn rows(&self, cells: &Cells, (top, column): (u32, u32), days_max: f64) -> Vec<u32> {
        let numbers = cells.range(top..).filter_map(|(row, cells)| match cells.get(&column)? {
            Cell::Number(number) if *number > 0.0 => Some((*row, *number)),
            _ => None,
        });
        let all_fit = numbers.clone().all(|(_, number)| number <= days_max);
        let may_be_days = |&(row, number): &(u32, f64)| {
            let format = self.formats.get(&(row, column));
            let is_like_one =
                format.map_or(self.is_from_polars, |it| *it == Format::PandasDuration);
            match number.fract() == 0.0 {
                true => all_fit && is_like_one && self.is_from_a_library,
                // A row refuses these in any kind of file, and says how many seconds they are.
                false if number < 1.0 && seems_days(number) => false,
                false if all_fit => is_like_one || seems_days(number),
                // The rest of a column of which one cell has been put right. The format hides these.
                false => {
                    is_like_one && !self.is_from_a_library && number < 1.0 && number % 0.125 == 0.0
                }
            }
        };
        numbers.filter(may_be_days).map(|(row, _)| row).collect()
    }
}
