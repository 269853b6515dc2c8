//! A workbook from Excel or LibreOffice. Its table is on the one visible sheet that names the columns.

use std::{fs, io::Cursor, path::Path};

use baton_setup::FileError;
use calamine::{
    Data, DataType, Dimensions, Range, Reader, SheetType, SheetVisible, Sheets,
    open_workbook_auto_from_rs,
};

use super::{
    Cell, ColumnsRead, Layout, Take, error_at,
    header::{Header, ROWS_ABOVE_MAX},
};

const DAY_S: f64 = 86_400.0;
const DATE: &str = "a date. For a time, format the cells as [h]:mm:ss";

type Workbook<'a> = Sheets<Cursor<&'a [u8]>>;

struct Sheet {
    name: String,
    cells: Range<Data>,
    /// The row that names the columns, from 0 at the top of the sheet.
    header: u32,
}

pub fn read(path: &Path, layout: &Layout, take: Take) -> Result<ColumnsRead, FileError> {
    let bytes = fs::read(path).map_err(|error| FileError::new(path, error))?;
    let wrong = |problem| FileError::new(path, problem);
    let mut workbook = open_workbook_auto_from_rs(Cursor::new(&bytes[..]))
        .map_err(|_| wrong("is not a workbook, or has a password".into()))?;
    let mut sheet = find_sheet(&mut workbook, layout).map_err(wrong)?;
    let unsaved = sheet.complete(&mut workbook).map_err(|error| wrong(error.to_string()))?;
    let (top, left) = sheet.cells.start().unwrap_or_default();
    let mut rows = sheet.cells.rows().zip(top..).skip((sheet.header - top) as usize);
    let names = rows.next().into_iter().flat_map(|(names, _)| names);
    let header = Header::new(layout, names.map(|it| it.to_string().trim().into()).collect(), None);
    let mut header = header.map_err(|it| error_at(path, sheet.header as usize + 1, it))?;
    for (cells, row) in rows {
        let cell = |place: usize| match unsaved.get_value((row, left + place as u32)) {
            Some(formula) if !formula.is_empty() && cells[place] == Data::Empty => {
                Cell::Other("a formula whose result was not saved")
            }
            _ => cell_of(&cells[place]),
        };
        if (0..cells.len()).any(|place| cell(place) != Cell::Empty) {
            let line = row as usize + 1;
            header.give((Some(line), None), cell, take).map_err(|it| error_at(path, line, it))?;
        }
    }
    let mut read = ColumnsRead::new(path);
    header.add_to(&mut read);
    Ok(read)
}

fn find_sheet(workbook: &mut Workbook, layout: &Layout) -> Result<Sheet, String> {
    let mut found = None::<Sheet>;
    for calamine::Sheet { name, typ, visible } in workbook.sheets_metadata().to_vec() {
        if (typ, visible) != (SheetType::WorkSheet, SheetVisible::Visible) {
            continue;
        }
        let cells = workbook.worksheet_range(&name).map_err(|error| error.to_string())?;
        let is_header =
            |row: &[Data]| layout.is_header(row.iter().filter_map(DataType::get_string));
        let Some(above) = cells.rows().take(1 + ROWS_ABOVE_MAX).position(is_header) else {
            continue;
        };
        if let Some(Sheet { name: other, .. }) = found {
            return Err(format!("the sheets {other} and {name} both have the columns: hide one"));
        }
        let header = cells.start().unwrap_or_default().0 + above as u32;
        found = Some(Sheet { name, cells, header });
    }
    found.ok_or_else(|| layout.no_header())
}

impl Sheet {
    /// Gives a merged cell's value to each of its rows, and returns the formulas that may have no result.
    fn complete(&mut self, workbook: &mut Workbook) -> Result<Range<String>, calamine::Error> {
        let (merged, formulas) = match workbook {
            Sheets::Xlsx(it) => {
                (it.merge_cells_by_sheet_name(&self.name)?, it.worksheet_formula(&self.name)?)
            }
            Sheets::Xls(it) => (it.merge_cells_by_sheet_name(&self.name)?, Range::empty()),
            _ => Default::default(),
        };
        let (bottom, _) = self.cells.end().unwrap_or_default();
        for Dimensions { start: first @ (top, column), end: (last, _) } in merged {
            if let Some(value) = self.cells.get_value(first).filter(|_| top > self.header).cloned()
            {
                let rows = top..=last.min(bottom);
                rows.for_each(|row| self.cells.set_value((row, column), value.clone()));
            }
        }
        Ok(formulas)
    }
}

fn cell_of(data: &Data) -> Cell {
    match data {
        Data::Empty => Cell::Empty,
        Data::String(text) => Cell::from_text(text),
        Data::Int(_) | Data::Bool(_) => Cell::Text(data.to_string()),
        Data::Float(number) => Cell::from_number(*number),
        // Excel counts in days. It shows a time of day without them, so those must be none.
        Data::DateTime(time) if time.is_duration() || time.as_f64() < 1.0 => {
            Cell::from_seconds(time.as_f64() * DAY_S)
        }
        // OpenDocument has such as `PT26H30M00S`.
        Data::DurationIso(time) => {
            let time = humantime::parse_duration(&time.replace(['P', 'T'], "").to_lowercase());
            time.map_or(Cell::Other("a negative time"), Cell::Duration)
        }
        Data::DateTime(_) | Data::DateTimeIso(_) => Cell::Other(DATE),
        Data::Error(_) => Cell::Other("a formula's error"),
    }
}
