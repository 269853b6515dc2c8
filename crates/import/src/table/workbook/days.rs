//! Which numbers in a column of seconds could be days. pandas and Polars write a duration to a workbook
//! as a bare number of days.
//!
//! Each leaves a *mark* on such a cell, and a marked number could be days whatever its size. A
//! spreadsheet that saves the file keeps the marks only in `.xlsx`, so elsewhere the size counts too.

use std::{
    collections::BTreeSet,
    io::{self, Cursor},
};

use calamine::Sheets;
use zip::ZipArchive;

use super::Workbook;

/// A row and a column.
type Place = (u32, u32);

/// The record in which an `.xls` file names its writer, as pandas' library fills it in.
const XLWT: &[u8] = b"\x5c\x00\x70\x00None    ";

/// What the formats of an `.xlsx` sheet say of its numbers.
#[derive(Default)]
pub struct Formats {
    /// pandas formats a duration with no decimals, and no other number at all.
    as_by_pandas: BTreeSet<Place>,
    /// Polars formats every number but a duration.
    unformatted: BTreeSet<Place>,
    has_one_of_polars: bool,
}

impl Formats {
    pub fn note(&mut self, place: Place, format: &str) {
        match format {
            "0" => _ = self.as_by_pandas.insert(place),
            "" | "General" => _ = self.unformatted.insert(place),
            _ if format.starts_with("#,##0") && format.contains(";[Red]") => {
                self.has_one_of_polars = true;
            }
            _ => {}
        }
    }
}

pub enum Marks {
    On(BTreeSet<Place>),
    /// The file is from pandas, and its formats cannot be read.
    Anywhere,
    Lost,
}

impl Marks {
    /// `floats` are the cells that an OpenDocument sheet stores with a decimal point.
    pub fn of(
        (workbook, bytes): (&mut Workbook, &[u8]),
        sheet: &str,
        mut formats: Formats,
        floats: BTreeSet<Place>,
    ) -> Self {
        match workbook {
            Sheets::Xlsx(workbook) => {
                // Polars puts its rows in a table, which it calls `Frame0` unless it is given a name.
                let is_of_polars = |name: &&String| {
                    formats.has_one_of_polars
                        || name.strip_prefix("Frame").is_some_and(|it| it.parse::<u32>().is_ok())
                };
                if workbook.load_tables().is_ok()
                    && workbook.table_names_in_sheet(sheet).iter().any(is_of_polars)
                {
                    formats.as_by_pandas.append(&mut formats.unformatted);
                }
                Self::On(formats.as_by_pandas)
            }
            Sheets::Ods(_) if is_from_odfpy(bytes) => Self::On(floats),
            Sheets::Xls(_) if bytes.windows(XLWT.len()).any(|it| it == XLWT) => Self::Anywhere,
            _ => Self::Lost,
        }
    }

    /// Of one column's numbers, which may be up to `days_max` days, those that could be days.
    pub fn could_be_days(
        &self,
        mut numbers: Vec<(Place, f64)>,
        days_max: f64,
    ) -> Vec<(Place, f64)> {
        let all_fit = numbers.iter().all(|(_, number)| *number <= days_max);
        numbers.retain(|(place, number)| {
            // pandas' format hides the decimals, so people change it, and that removes the mark.
            let is_part_of_a_day = number.fract() != 0.0 && *number <= days_max;
            *number > 0.0
                && match self {
                    Self::On(marked) => marked.contains(place) || is_part_of_a_day,
                    Self::Anywhere => true,
                    Self::Lost => all_fit || is_part_of_a_day,
                }
        });
        numbers
    }
}

/// pandas writes OpenDocument with that library.
fn is_from_odfpy(ods: &[u8]) -> bool {
    let about = || {
        let mut archive = ZipArchive::new(Cursor::new(ods)).ok()?;
        io::read_to_string(archive.by_name("meta.xml").ok()?).ok()
    };
    about().is_some_and(|it| it.contains("<meta:generator>ODFPY"))
}
