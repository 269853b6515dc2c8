//! A workbook from Excel or LibreOffice. Its table is on the one visible sheet that names the columns.

mod days;
mod formulas;

use std::{collections::BTreeMap, io::Cursor, mem, path::Path};

use baton_setup::FileError;
use calamine::{
    Data, DataRef, Dimensions, Reader, SheetType, SheetVisible, Sheets, open_workbook_auto_from_rs,
};
use days::{Formats, Marks};

use super::{
    Cell, ColumnsRead, Layout, Take, as_shown,
    cell::DAY_S,
    error_at,
    header::Header,
    heading::Heading,
    open_document::{self, Looks},
    padding::is_padded_by,
    source::read_bytes,
};

const CLOCK_TIME: &str = "a time that may be one of day, or lack its hours. For a time since the \
                          start, format the cells as [h]:mm:ss";
const UNSEEN: &str = "a number, which its format may show as 007 or 7.10. Formats cannot be read \
                      from .xls: save the workbook as .xlsx, or type the cell as text";
const PADDED: &str = "a number to which its format adds zeros or words. Format the cells as text, \
                      and type them as they are shown";
const SHARED: &str = "merged with the row above: give each row its share";
const UNSAVED: &str = "a formula whose result was not saved. Recalculate and save it in a \
                       spreadsheet, or write its value";

type Workbook<'a> = Sheets<Cursor<&'a [u8]>>;
/// By row and then by column, both from 0. One stray cell would make a grid take gigabytes.
type Cells = BTreeMap<u32, BTreeMap<u32, Cell>>;

struct Sheet {
    name: String,
    heading: Heading,
    cells: Cells,
    styles: Styles,
}

/// What the formats of an `.xlsx` sheet say of its numbers.
#[derive(Default)]
struct Styles {
    formats: Formats,
    /// As in [`Looks`].
    padded: Vec<Dimensions>,
}

pub fn read(path: &Path, layout: &Layout, take: Take) -> Result<ColumnsRead, FileError> {
    let bytes = read_bytes(path)?;
    let wrong = |problem| FileError::new(path, problem);
    let mut workbook = open_workbook_auto_from_rs(Cursor::new(&bytes[..]))
        .map_err(|_| wrong("is not a workbook, or has a password".into()))?;
    let mut read = ColumnsRead::new(path);
    let mut sheet = find_sheet(&mut workbook, layout, &mut read).map_err(wrong)?;
    let looks = looks_of(&mut workbook, &bytes, &sheet.name).map_err(wrong)?;
    sheet.doubt_times(&looks.times);
    let Styles { formats, padded } = mem::take(&mut sheet.styles);
    if matches!(workbook, Sheets::Xls(_)) {
        let everywhere = Dimensions { start: (0, 0), end: (u32::MAX, u32::MAX) };
        sheet.doubt_labels(layout, &[everywhere], UNSEEN);
    } else {
        sheet.doubt_labels(layout, &[padded, looks.padded].concat(), PADDED);
    }
    let marks = Marks::of((&mut workbook, &bytes), &sheet.name, formats, looks.floats);
    sheet.doubt_seconds(layout, &marks);
    let unsaved = formulas::without_result((&mut workbook, &bytes), &sheet.name, &sheet.cells);
    for (row, column) in
        unsaved.map_err(|error| wrong(error.to_string()))?.into_iter().chain(looks.bare_formulas)
    {
        sheet.cells.entry(row).or_default().insert(column, Cell::Other(UNSAVED));
    }
    sheet.fill_merged(&looks.merged, layout);
    let Sheet { mut heading, cells, .. } = sheet;
    let below = cells.range(heading.last_line as u32..).flat_map(|(_, row)| filled(row));
    heading.fit_to(&below.map(|(place, _)| place).collect());
    let (columns, names): (Vec<_>, _) = heading.names.into_iter().unzip();
    let header = Header::new(layout, names, None);
    let mut header = header.map_err(|it| error_at(path, heading.line, it))?;
    for (row, cells) in cells {
        let cell = |at: usize| cells.get(&(columns[at] as u32)).cloned().unwrap_or(Cell::Empty);
        let line = row as usize + 1;
        if line < heading.line {
            header.check_above(cell, &mut read).map_err(|it| error_at(path, line, it))?;
        } else if line > heading.last_line && filled(&cells).next().is_some() {
            header.give((Some(line), None), cell, take).map_err(|it| error_at(path, line, it))?;
        }
    }
    header.add_to(&mut read);
    Ok(read)
}

fn find_sheet(
    workbook: &mut Workbook,
    layout: &Layout,
    read: &mut ColumnsRead,
) -> Result<Sheet, String> {
    let mut found = None::<Sheet>;
    for calamine::Sheet { name, typ, visible } in workbook.sheets_metadata().to_vec() {
        if (typ, visible) != (SheetType::WorkSheet, SheetVisible::Visible) {
            continue;
        }
        let mut styles = Styles::default();
        let cells = cells_of(workbook, &name, &mut styles).map_err(|error| error.to_string())?;
        let text = |(place, cell): (_, &Cell)| Some((place, cell.text().ok()?.into_owned()));
        let texts = |(row, cells)| (row as usize + 1, filled(cells).filter_map(text).collect());
        let rows = cells.iter().map(|(row, cells)| texts((*row, cells)));
        let Some(heading) = Heading::find(layout, rows) else {
            read.unread_sheets.extend((!cells.is_empty()).then_some(name));
            continue;
        };
        if let Some(Sheet { name: other, .. }) = found {
            return Err(format!("the sheets {other} and {name} both have the columns: hide one"));
        }
        found = Some(Sheet { name, heading, cells, styles });
    }
    found.ok_or_else(|| layout.no_header())
}

fn filled(row: &BTreeMap<u32, Cell>) -> impl Iterator<Item = (usize, &Cell)> {
    row.iter().filter(|(_, cell)| **cell != Cell::Empty).map(|(at, cell)| (*at as usize, cell))
}

fn cells_of(
    workbook: &mut Workbook,
    sheet: &str,
    styles: &mut Styles,
) -> Result<Cells, calamine::Error> {
    let mut cells = Cells::new();
    let mut put =
        |(row, column), cell| _ = cells.entry(row).or_default().entry(column).or_insert(cell);
    if let Sheets::Xlsx(workbook) = workbook {
        let mut values = workbook.worksheet_cells_reader(sheet)?;
        while let Some((cell, style)) = values.next_cell_with_style_id()? {
            if *cell.get_value() != DataRef::Empty {
                let format = values.styles().get(style).and_then(|it| it.number_format.as_ref());
                let format = format.map_or("", |it| &it.format_code);
                let (at, value) =
                    (cell.get_position(), cell_of(&cell.get_value().clone().into(), format));
                if let Cell::Number(number) = value {
                    styles.formats.note(at, format);
                    let alone = Dimensions { start: at, end: at };
                    styles.padded.extend(is_padded_by(format, number).then_some(alone));
                }
                put(at, value);
            }
        }
    } else {
        let grid = workbook.worksheet_range(sheet)?;
        let (top, left) = grid.start().unwrap_or_default();
        for (row, column, data) in grid.used_cells() {
            put((top + row as u32, left + column as u32), cell_of(data, ""));
        }
    }
    Ok(cells)
}

fn looks_of(workbook: &mut Workbook, bytes: &[u8], sheet: &str) -> Result<Looks, String> {
    let merged = match workbook {
        Sheets::Xlsx(it) => it.merge_cells_by_sheet_name(sheet).map_err(|it| it.to_string())?,
        Sheets::Xls(it) => it.merge_cells_by_sheet_name(sheet).map_err(|it| it.to_string())?,
        Sheets::Xlsb(_) => return Err("is a binary workbook: save it as .xlsx".into()),
        Sheets::Ods(_) => {
            return open_document::looks_of(bytes, sheet).map_err(|it| it.to_string());
        }
    };
    Ok(Looks { merged, ..Looks::default() })
}

impl Sheet {
    /// A time counts only if it shows as it must be written in CSV. A program may store none to show.
    fn doubt_times(&mut self, times: &[(Dimensions, String)]) {
        for (Dimensions { start: (top, left), end: (bottom, right) }, shown) in times {
            let is_plain = shown.matches(':').count() == 2 && !shown.contains(char::is_alphabetic);
            if !is_plain && !shown.trim().is_empty() {
                let rows = self.cells.range_mut(top..=bottom);
                let cells = rows.flat_map(|(_, row)| row.range_mut(left..=right));
                cells.for_each(|(_, cell)| *cell = Cell::Other(CLOCK_TIME));
            }
        }
    }

    /// A label's numbers in these areas may be shown as more than their values.
    fn doubt_labels(&mut self, layout: &Layout, padded: &[Dimensions], why: &'static str) {
        let is_label =
            |name| layout.column_named(name).is_some_and(|it| layout.columns[it.0].is_label);
        let labels = self.heading.names.iter().filter(|(_, name)| is_label(name));
        let labels = Vec::from_iter(labels.map(|(column, _)| *column as u32));
        for Dimensions { start: (top, left), end: (bottom, right) } in padded {
            let rows = self.cells.range_mut(top..=bottom);
            let cells = rows.flat_map(|(_, row)| row.range_mut(left..=right));
            for (column, cell) in cells {
                if labels.contains(column) && matches!(cell, Cell::Number(_)) {
                    *cell = Cell::Other(why);
                }
            }
        }
    }

    fn doubt_seconds(&mut self, layout: &Layout, marks: &Marks) {
        let top = self.heading.last_line as u32;
        for (column, name) in &self.heading.names {
            let days_max = layout.column_named(name).and_then(|it| layout.columns[it.0].days_max);
            let (Some(days_max), column) = (days_max, *column as u32) else { continue };
            let numbers =
                self.cells.range(top..).filter_map(|(row, cells)| match cells.get(&column)? {
                    Cell::Number(number) => Some(((*row, column), *number)),
                    _ => None,
                });
            for ((row, _), number) in marks.could_be_days(numbers.collect(), days_max) {
                self.cells.entry(row).or_default().insert(column, Cell::SecondsOrDays(number));
            }
        }
    }

    /// Gives a merged cell's value to each of its rows, unless it is a total of them. What the file
    /// keeps in the cells that it covers is not shown, and does not count.
    fn fill_merged(&mut self, merged: &[Dimensions], layout: &Layout) {
        for &Dimensions { start: (top, column), end: (bottom, right) } in merged {
            for (row, cells) in self.cells.range_mut(top..=bottom.max(top)) {
                cells
                    .retain(|at, _| (*row, *at) == (top, column) || !(column..=right).contains(at));
            }
            let Some(value) = self.cells.get(&top).and_then(|row| row.get(&column)) else {
                continue;
            };
            let named = self.heading.names.get(&(column as usize));
            let named = named.and_then(|name| layout.column_named(name));
            let is_total = named.is_some_and(|(index, _)| layout.columns[index].is_total);
            let value = if is_total { Cell::Other(SHARED) } else { value.clone() };
            let below = self.cells.range_mut(top..=bottom.max(top)).skip(1);
            below.for_each(|(_, row)| _ = row.insert(column, value.clone()));
        }
    }
}

/// Whether one of Excel's formats for a time has seconds, and neither `AM/PM` nor `A/P`. Of `9:30`
/// nobody can tell whether its writer meant hours, minutes or the morning.
fn is_plain_time(format: &str) -> bool {
    let format = format.to_ascii_lowercase();
    format.contains(":s") && !format.contains("/p")
}

/// `format` is the cell's in Excel, or empty if the library does not tell it.
fn cell_of(data: &Data, format: &str) -> Cell {
    match data {
        Data::Empty => Cell::Empty,
        Data::String(text) => Cell::from_text(text),
        Data::Bool(_) => Cell::Text(data.to_string()),
        Data::Int(number) => Cell::Number(*number as f64),
        Data::Float(number) => Cell::from_number(as_shown(*number)),
        // Excel counts in days. It shows a time of day without them, so those must be none.
        Data::DateTime(time) if time.is_duration() || time.as_f64() < 1.0 => {
            if time.is_duration() || is_plain_time(format) {
                Cell::from_seconds(time.as_f64() * DAY_S)
            } else {
                Cell::Other(CLOCK_TIME)
            }
        }
        // OpenDocument has such as `PT26H30M00S`.
        Data::DurationIso(time) => {
            let time = humantime::parse_duration(&time.replace(['P', 'T'], "").to_lowercase());
            time.map_or(Cell::Other("a negative time"), Cell::Duration)
        }
        Data::DateTime(time) => {
            let (year, month, day, hour, minute, second, _) = time.to_ymd_hms_milli();
            Cell::date(
                &format!("{year:04}-{month:02}-{day:02}T{hour:02}:{minute:02}:{second:02}"),
                format,
            )
        }
        Data::DateTimeIso(time) => Cell::date(time, format),
        Data::Error(_) => Cell::Other("a formula's error"),
    }
}
