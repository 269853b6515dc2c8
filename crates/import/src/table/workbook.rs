//! A workbook from Excel or LibreOffice. Its table is on the one visible sheet that names the columns.

use std::{collections::BTreeMap, fs, io::Cursor, path::Path};

use baton_setup::FileError;
use calamine::{
    Data, DataRef, Dimensions, Reader, SheetType, SheetVisible, Sheets, open_workbook_auto_from_rs,
};

use super::{
    Cell, ColumnsRead, Layout, Take, error_at,
    header::{Header, ROWS_ABOVE_MAX},
};

const DAY_S: f64 = 86_400.0;
const DATE: &str = "a date. For a time, format the cells as [h]:mm:ss";
const UNSAVED: &str = "a formula whose result was not saved";

type Workbook<'a> = Sheets<Cursor<&'a [u8]>>;
/// By row and then by column, both from 0. One stray cell would make a grid take gigabytes.
type Cells = BTreeMap<u32, BTreeMap<u32, Cell>>;

struct Sheet {
    name: String,
    header: u32,
    /// By column.
    names: BTreeMap<u32, String>,
    /// Those below the header.
    cells: Cells,
}

pub fn read(path: &Path, layout: &Layout, take: Take) -> Result<ColumnsRead, FileError> {
    let bytes = fs::read(path).map_err(|error| FileError::new(path, error))?;
    let wrong = |problem| FileError::new(path, problem);
    let mut workbook = open_workbook_auto_from_rs(Cursor::new(&bytes[..]))
        .map_err(|_| wrong("is not a workbook, or has a password".into()))?;
    let mut sheet = find_sheet(&mut workbook, layout).map_err(wrong)?;
    sheet.fill_merged(&mut workbook).map_err(|error| wrong(error.to_string()))?;
    let (columns, names): (Vec<_>, _) = sheet.names.into_iter().unzip();
    let header = Header::new(layout, names, None);
    let mut header = header.map_err(|it| error_at(path, sheet.header as usize + 1, it))?;
    for (row, cells) in sheet.cells {
        let cell = |place: usize| cells.get(&columns[place]).cloned().unwrap_or(Cell::Empty);
        if cells.values().any(|cell| *cell != Cell::Empty) {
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
        let mut cells = cells_of(workbook, &name).map_err(|error| error.to_string())?;
        let as_header = |(row, cells): (u32, BTreeMap<u32, Cell>)| {
            let name = |cell: Cell| cell.text().unwrap_or_default().into_owned();
            let names = BTreeMap::from_iter(cells.into_iter().map(|(at, cell)| (at, name(cell))));
            layout.is_header(names.values().map(String::as_str)).then_some((row, names))
        };
        let top = (0..=ROWS_ABOVE_MAX).map_while(|_| cells.pop_first()).find_map(as_header);
        let Some((header, names)) = top else { continue };
        if let Some(Sheet { name: other, .. }) = found {
            return Err(format!("the sheets {other} and {name} both have the columns: hide one"));
        }
        found = Some(Sheet { name, header, names, cells });
    }
    found.ok_or_else(|| layout.no_header())
}

fn cells_of(workbook: &mut Workbook, sheet: &str) -> Result<Cells, calamine::Error> {
    let mut cells = Cells::new();
    let mut put =
        |(row, column), cell| _ = cells.entry(row).or_default().entry(column).or_insert(cell);
    if let Sheets::Xlsx(workbook) = workbook {
        let mut values = workbook.worksheet_cells_reader(sheet)?;
        while let Some(cell) = values.next_cell()? {
            if *cell.get_value() != DataRef::Empty {
                put(cell.get_position(), cell_of(&cell.get_value().clone().into()));
            }
        }
        drop(values);
        // A program that writes formulas need not work them out.
        let mut formulas = workbook.worksheet_cells_reader(sheet)?;
        while let Some(cell) = formulas.next_formula()? {
            if !cell.get_value().is_empty() {
                put(cell.get_position(), Cell::Other(UNSAVED));
            }
        }
    } else {
        let grid = workbook.worksheet_range(sheet)?;
        let (top, left) = grid.start().unwrap_or_default();
        for (row, column, data) in grid.used_cells() {
            put((top + row as u32, left + column as u32), cell_of(data));
        }
    }
    Ok(cells)
}

impl Sheet {
    /// Gives a merged cell's value to each of its rows.
    fn fill_merged(&mut self, workbook: &mut Workbook) -> Result<(), calamine::Error> {
        let merged = match workbook {
            Sheets::Xlsx(it) => it.merge_cells_by_sheet_name(&self.name)?,
            Sheets::Xls(it) => it.merge_cells_by_sheet_name(&self.name)?,
            _ => Vec::new(),
        };
        for Dimensions { start: (top, column), end: (bottom, _) } in merged {
            if let Some(value) = self.cells.get(&top).and_then(|row| row.get(&column)).cloned() {
                let rows = self.cells.range_mut(top..=bottom.max(top));
                rows.for_each(|(_, row)| _ = row.insert(column, value.clone()));
            }
        }
        Ok(())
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
