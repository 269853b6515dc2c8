//! A CSV file. Its separator is the one under which a row names the columns.

use std::{borrow::Cow, collections::BTreeSet, iter, ops::RangeInclusive, path::Path};

use baton_setup::FileError;
use csv::{ReaderBuilder, StringRecord};

use super::{
    Cell, Column, ColumnsRead, Layout, Take, error_at, header::Header, heading::Heading,
    notation::Notation, source::read_text,
};

const SEPARATORS: [u8; 4] = *b",;\t|";
const BYTE_ORDER_MARK: char = '\u{feff}';
const BREAKS: [char; 2] = ['\r', '\n'];
const FORMATS: &str =
    ". A table is CSV UTF-8, or its name ends in .xlsx, .ods, .geojson or .parquet";
const UNCLOSED: &str = "a quotation mark is not closed";

#[derive(Clone, Copy)]
struct Csv<'a> {
    text: &'a str,
    separator: u8,
    first_line: usize,
}

struct Record<'a> {
    /// The line on which it begins.
    line: usize,
    written: &'a str,
    cells: StringRecord,
}

pub fn read(path: &Path, layout: &Layout, take: Take) -> Result<ColumnsRead, FileError> {
    let advised = |error: FileError| FileError { problem: error.problem + FORMATS, ..error };
    let text = read_text(path).map_err(|it| if it.line.is_some() { advised(it) } else { it })?;
    let (mut read, mut first_line) = (ColumnsRead::new(path), 1);
    for text in joined_files(&text, layout) {
        let found = Csv::with_header(text, first_line, layout);
        let table = found.ok_or_else(|| advised(error_at(path, 1, layout.no_header())))?;
        read_rows(table, (path, layout), take, &mut read)?;
        first_line += line_breaks(text.as_bytes());
    }
    Ok(read)
}

/// Excel begins each file with a byte order mark, and may end it with no line break. So where files
/// have been joined, a mark that a header follows begins the next, which has its own title and columns.
fn joined_files<'a>(text: &'a str, layout: &Layout) -> Vec<&'a str> {
    let (mut files, mut start) = (Vec::new(), 0);
    for (at, mark) in text.match_indices(BYTE_ORDER_MARK) {
        let next = text[at + mark.len()..].split(BYTE_ORDER_MARK).next().unwrap_or_default();
        // A stray mark may be in any cell, and the rest of that row is no title.
        let begins_a_line = text[..at].ends_with(BREAKS);
        if Csv::with_header(next, 1, layout).is_some_and(|(_, it)| begins_a_line || it.line == 1) {
            files.extend(Some(&text[start..at]).filter(|it| !it.trim().is_empty()));
            start = at + mark.len();
        }
    }
    files.push(&text[start..]);
    files
}

fn read_rows(
    (csv, mut heading): (Csv, Heading),
    (path, layout): (&Path, &Layout),
    take: Take,
    read: &mut ColumnsRead,
) -> Result<(), FileError> {
    let Heading { line, last_line, .. } = heading;
    let rows = || csv.records().filter(|record| record.line > last_line);
    let (mut narrowest, mut filled) = (usize::MAX, BTreeSet::new());
    for record in rows() {
        filled.extend(record.filled());
        narrowest = narrowest.min(record.cells.len());
    }
    heading.fit_to(&filled);
    let written = csv.records().find(|record| record.line == line).expect("it was found there");
    let (named, columns) = (written.filled().last().map_or(0, |it| it + 1), written.cells.len());
    let names = (0..columns).map(|place| heading.names.remove(&place).unwrap_or_default());
    let header = written.check_quotes().and_then(|()| Header::new(layout, names.collect(), None));
    let mut header = header.map_err(|problem| error_at(path, line, problem))?;
    for record in csv.records().take_while(|record| record.line < line) {
        let checked = header.check_above(|place| record.cell(place), read);
        checked.map_err(|problem| error_at(path, record.line, problem))?;
    }
    let notation = Notation::of_all(rows().flat_map(|record| record.notations(&header)));
    // Empty cells after the last named column say nothing, and some writers leave them out.
    // A writer that adds some does so in every row. In one row, a separator has shifted its cells.
    let widths = named..=columns.max(narrowest);
    for record in rows() {
        let cell = |place| record.cell(place);
        let given = csv
            .check(&record, (&header, &widths), layout)
            .and_then(|()| header.give((Some(record.line), Some(notation)), cell, take));
        given.map_err(|problem| error_at(path, record.line, problem))?;
    }
    header.add_to(read);
    Ok(())
}

impl<'a> Csv<'a> {
    fn with_header(text: &'a str, first_line: usize, layout: &Layout) -> Option<(Self, Heading)> {
        let with_header = |separator| {
            let csv = Self { text, separator, first_line };
            let texts = |it: Record| {
                (it.line, it.filled().map(|at| (at, it.cells[at].trim().into())).collect())
            };
            Some((csv, Heading::find(layout, csv.records().map(texts))?))
        };
        SEPARATORS.into_iter().filter_map(with_header).min_by_key(|(_, it)| it.line)
    }

    /// Those with only empty cells are left out: a spreadsheet writes a blank line as `,,`.
    fn records(self) -> impl Iterator<Item = Record<'a>> {
        let (text, mut builder) = (self.text, ReaderBuilder::new());
        builder.delimiter(self.separator).has_headers(false).flexible(true);
        let mut reader = builder.from_reader(text.as_bytes());
        let (mut line, mut counted) = (self.first_line, 0);
        let records = iter::from_fn(move || {
            let (after_last, mut cells) = (reader.position().byte() as usize, StringRecord::new());
            let is_record = reader.read_record(&mut cells).expect("it is text, and in memory");
            let start = text.len() - text[after_last..].trim_start_matches(BREAKS).len();
            line += line_breaks(&text.as_bytes()[counted..start]);
            counted = start;
            let end = reader.position().byte() as usize;
            is_record.then(|| Record { line, written: &text[start..end], cells })
        });
        records.filter(|record| record.filled().next().is_some())
    }

    /// Refuses a record whose cells may not be the ones that were meant.
    fn check(
        self,
        record: &Record,
        (header, widths): (&Header, &RangeInclusive<usize>),
        layout: &Layout,
    ) -> Result<(), String> {
        record.check_quotes()?;
        let (cells, columns) = (&record.cells, header.names.len());
        let overflows = cells.iter().skip(columns).any(|it| !it.trim().is_empty());
        if cells.len() < *widths.start() {
            return Err(format!(
                "CSV error: the row has {} cells, and not {columns}, so any of them may be the one \
                 that is missing. An empty cell needs its {:?} too",
                cells.len(),
                char::from(self.separator)
            ));
        }
        if overflows || !widths.contains(&cells.len()) {
            return Err(format!(
                "CSV error: the row has {} cells, and not {columns}. A cell with {:?} in it needs \
                 quotation marks round it",
                cells.len(),
                char::from(self.separator)
            ));
        }
        // Two stray quotation marks in one column, such as ditto marks, are correct CSV for one long
        // cell, and merge the rows.
        let merges_rows = |place: usize| {
            let mut lines = self.unquote(cells, place);
            lines.retain(|line| line.len() == cells.len());
            let is_row =
                |line: &&Vec<&str>| (layout.is_row)(&header.row(|at| Cell::from_text(line[at])));
            // Marks that are alone in their cells give a row away, however faulty it is.
            let (text, separator) = (cells[place].trim_matches(' '), char::from(self.separator));
            let opens_alone =
                text.starts_with(separator) || place + 1 == cells.len() && text.starts_with(BREAKS);
            let closes_alone =
                if place == 0 { text.ends_with(BREAKS) } else { text.ends_with(separator) };
            opens_alone && closes_alone || lines.iter().filter(is_row).count() > 1
        };
        if (0..cells.len()).filter(|place| cells[*place].contains(BREAKS)).any(merges_rows) {
            return Err(UNCLOSED.into());
        }
        Ok(())
    }

    /// The rows that these cells would make, if the separators and line breaks in one of them counted.
    fn unquote(self, cells: &StringRecord, place: usize) -> Vec<Vec<&str>> {
        let cells = Vec::from_iter(cells);
        let split = |line| Vec::from_iter(str::split(line, char::from(self.separator)));
        let mut lines = Vec::from_iter(cells[place].split(BREAKS).map(split));
        let last = lines.len() - 1;
        lines[0] = [&cells[..place], &lines[0]].concat();
        lines[last].extend(&cells[place + 1..]);
        lines
    }
}

impl Record<'_> {
    /// The places of the cells that are not empty.
    fn filled(&self) -> impl Iterator<Item = usize> {
        (0..self.cells.len()).filter(|place| !self.cells[*place].trim().is_empty())
    }

    fn cell(&self, place: usize) -> Cell {
        Cell::from_text(&without_late_quotes(self.cells.get(place).unwrap_or_default()))
    }

    fn notations(&self, header: &Header) -> Vec<Notation> {
        let shown =
            |(column, place): (&Column, _)| Some(column.notation_of(self.cells.get(place)?.trim()));
        header.columns().filter_map(shown).collect()
    }

    /// The reader lets an open quotation mark run on over the rows below, to the next mark or the end.
    fn check_quotes(&self) -> Result<(), String> {
        // After a space it takes a mark for text, and so splits the cell at a separator inside it.
        let is_odd = |cell: &str| cell.matches('"').count() % 2 == 1;
        let opens = |cell: &str| {
            cell.starts_with([' ', '\t']) && cell.trim().starts_with('"') && is_odd(cell)
        };
        let mut after = self.cells.iter().skip_while(|cell| !opens(cell)).skip(1);
        if after.any(|cell| cell.trim().ends_with('"') && is_odd(cell)) {
            return Err("a quotation mark opens a cell after a space: take the space away".into());
        }
        let is_open = |cell: &str| cell.contains(BREAKS) && !is_quoted(cell, self.written);
        if self.cells.iter().any(is_open) { Err(UNCLOSED.into()) } else { Ok(()) }
    }
}

/// The reader keeps the quotation marks of a cell that has a space before them, as in `1, "Bus 7"`.
fn without_late_quotes(cell: &str) -> Cow<'_, str> {
    let inside = cell.trim().strip_prefix('"').and_then(|it| it.strip_suffix('"'));
    match inside.filter(|_| cell.starts_with(' ')) {
        Some(text) => text.replace("\"\"", "\"").into(),
        None => cell.into(),
    }
}

/// A line may end with either character, or with both.
fn line_breaks(bytes: &[u8]) -> usize {
    let ends = bytes.iter().filter(|it| b"\r\n".contains(it)).count();
    ends - bytes.windows(2).filter(|pair| pair == b"\r\n").count()
}

/// Whether the row has all of this cell's text, and then a mark that closes it.
fn is_quoted(cell: &str, written: &str) -> bool {
    let text = cell.trim_end().replace('"', "\"\"");
    written.split(&text).skip(1).any(|rest| rest.trim_start().starts_with('"'))
}
