//! Which formulas of a sheet have no result. A program that writes them need not work them out, and
//! each format has its own stand-in for the result. OpenDocument's is among its `Looks`.

use std::{
    error::Error,
    io::{self, Cursor},
};

use calamine::{Reader, Sheets};
use quick_xml::events::Event;
use zip::ZipArchive;

use super::{Cell, Cells, Workbook, open_document::attribute};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// Their rows and columns. `bytes` are the whole file, and `cells` the sheet's values.
pub fn without_result(
    (workbook, bytes): (&mut Workbook, &[u8]),
    sheet: &str,
    cells: &Cells,
) -> Result<Vec<(u32, u32)>> {
    let mut formulas = places(workbook, sheet)?;
    let result = |(row, column): &(u32, u32)| cells.get(row)?.get(column);
    let is_blank = |place: &_| matches!(result(place), None | Some(Cell::Empty));
    match workbook {
        _ if formulas.is_empty() => {}
        Sheets::Xlsx(_) if may_be_uncalculated(bytes)? => {
            let zeros = [Cell::Empty, Cell::Number(0.0), Cell::from_seconds(0.0)];
            formulas.retain(|it| result(it).is_none_or(|it| zeros.contains(it)));
        }
        Sheets::Xlsx(_) => formulas.retain(|it| result(it).is_none()),
        // This format cannot tell no result from empty text. One result shows that all were worked out.
        Sheets::Xls(_) if formulas.iter().all(is_blank) => {}
        _ => formulas.clear(),
    }
    Ok(formulas)
}

fn places(workbook: &mut Workbook, sheet: &str) -> Result<Vec<(u32, u32)>> {
    let Sheets::Xlsx(workbook) = workbook else {
        let grid = workbook.worksheet_formula(sheet)?;
        let (top, left) = grid.start().unwrap_or_default();
        return Ok(grid.used_cells().map(|it| (top + it.0 as u32, left + it.1 as u32)).collect());
    };
    let (mut reader, mut places) = (workbook.worksheet_cells_reader(sheet)?, Vec::new());
    while let Some(cell) = reader.next_formula()? {
        places.extend((!cell.get_value().is_empty()).then(|| cell.get_position()));
    }
    Ok(places)
}

fn may_be_uncalculated(xlsx: &[u8]) -> Result<bool> {
    let xml = io::read_to_string(ZipArchive::new(Cursor::new(xlsx))?.by_name("xl/workbook.xml")?)?;
    let mut reader = quick_xml::Reader::from_str(&xml);
    loop {
        match reader.read_event()? {
            Event::Start(tag) | Event::Empty(tag) => {
                let is_set =
                    |name| attribute(&tag, name).map(|it| it.map(|it| it == "1" || it == "true"));
                if is_set("fullCalcOnLoad")? == Some(true) || is_set("calcOnSave")? == Some(false) {
                    return Ok(true);
                }
            }
            Event::Eof => return Ok(false),
            _ => {}
        }
    }
}
