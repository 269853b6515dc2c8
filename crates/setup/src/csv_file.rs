//! A CSV file whose first line names its columns.

use std::{
    fs, iter,
    path::{Path, PathBuf},
};

use csv::{ByteRecord, ReaderBuilder, StringRecord};

use crate::FileError;

const BREAKS: [char; 2] = ['\r', '\n'];
const UNCLOSED: &str = "a quotation mark is not closed";

pub struct CsvFile {
    path: PathBuf,
    bytes: Vec<u8>,
}

pub struct CsvRow {
    /// The line on which it begins.
    pub line: usize,
    pub cells: StringRecord,
    /// For each cell of several lines, the rows that there would be were it not quoted.
    unquoted: Vec<Vec<StringRecord>>,
}

impl CsvFile {
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let bytes = fs::read(path).map_err(|error| FileError::new(path, error))?;
        Ok(Self { path: path.into(), bytes })
    }

    /// The names of the columns, and the rows after them. Each row has a cell for each name.
    pub fn table(
        &self,
    ) -> Result<(StringRecord, impl Iterator<Item = Result<CsvRow, FileError>>), FileError> {
        let mut rows = self.rows();
        let names = rows.next().transpose()?.map(|row| row.cells).unwrap_or_default();
        let columns = names.len();
        let check = move |row: CsvRow| match row.cells.len() {
            cells if cells == columns => Ok(row),
            cells => {
                let problem = format!("CSV error: the row has {cells} cells, and not {columns}");
                Err(self.error_at(row.line, &problem))
            }
        };
        Ok((names, rows.map(move |row| row.and_then(check))))
    }

    /// Refuses a row if more than one of its lines could be a row by itself. Two stray quotation marks
    /// in one column, such as ditto marks, are correct CSV for one long cell, and merge the rows.
    pub fn check_is_one(
        &self,
        row: &CsvRow,
        is_row: impl Fn(&StringRecord) -> bool,
    ) -> Result<(), FileError> {
        let is_whole_row = |line: &&StringRecord| line.len() == row.cells.len() && is_row(line);
        if row.unquoted.iter().any(|lines| lines.iter().filter(is_whole_row).count() > 1) {
            return Err(self.error_at(row.line, UNCLOSED));
        }
        Ok(())
    }

    pub fn error_at(&self, line: usize, problem: &str) -> FileError {
        FileError { line: Some(line), ..FileError::new(&self.path, problem) }
    }

    /// Those with only empty cells are left out: a spreadsheet writes a blank line as `,,`.
    fn rows(&self) -> impl Iterator<Item = Result<CsvRow, FileError>> {
        let bytes = &self.bytes[..];
        let mut reader = ReaderBuilder::new().has_headers(false).flexible(true).from_reader(bytes);
        let (mut line, mut counted) = (1, 0);
        let rows = iter::from_fn(move || {
            let (after_last, mut record) = (reader.position().byte() as usize, ByteRecord::new());
            let is_row = reader.read_byte_record(&mut record).expect("it is read from memory");
            let blank = bytes[after_last..].iter().take_while(|it| b"\r\n".contains(it)).count();
            let (start, end) = (after_last + blank, reader.position().byte() as usize);
            line += line_breaks(&bytes[counted..start]);
            counted = start;
            is_row.then(|| self.row(line, &bytes[start..end], record))
        });
        rows.filter(|row| !row.as_ref().is_ok_and(|row| row.cells.iter().all(str::is_empty)))
    }

    fn row(&self, line: usize, written: &[u8], record: ByteRecord) -> Result<CsvRow, FileError> {
        let cells = StringRecord::from_byte_record(record);
        let mut cells = cells.map_err(|_| self.error_at(line, "is not UTF-8 text"))?;
        // The reader lets an open quotation mark run on over the rows below, to the next mark or the end.
        if cells.iter().any(|cell| cell.contains(BREAKS) && !is_quoted(cell, written)) {
            return Err(self.error_at(line, UNCLOSED));
        }
        let long = (0..cells.len()).filter(|place| cells[*place].contains(BREAKS));
        let unquoted = long.map(|place| unquote(&cells, place)).collect();
        cells.trim();
        Ok(CsvRow { line, cells, unquoted })
    }
}

/// The rows that these cells would make, if the commas and line breaks in one of them counted.
fn unquote(cells: &StringRecord, place: usize) -> Vec<StringRecord> {
    let cells = Vec::from_iter(cells);
    let mut lines =
        Vec::from_iter(cells[place].split(BREAKS).map(|it| Vec::from_iter(it.split(','))));
    let last = lines.len() - 1;
    lines[0] = [&cells[..place], &lines[0]].concat();
    lines[last].extend(&cells[place + 1..]);
    lines.iter().map(|line| line.iter().map(|cell| cell.trim()).collect()).collect()
}

/// A line may end with either character, or with both.
fn line_breaks(bytes: &[u8]) -> usize {
    let ends = bytes.iter().filter(|it| b"\r\n".contains(it)).count();
    ends - bytes.windows(2).filter(|pair| pair == b"\r\n").count()
}

/// Whether the row has all of this cell's text, and then a mark that closes it.
fn is_quoted(cell: &str, written: &[u8]) -> bool {
    let (written, text) = (String::from_utf8_lossy(written), cell.trim_end().replace('"', "\"\""));
    written.split(&text).skip(1).any(|rest| rest.trim_start().starts_with('"'))
}
