//! A CSV file whose first line names its columns.

use std::{
    fs, iter,
    path::{Path, PathBuf},
};

use csv::{ByteRecord, ReaderBuilder, StringRecord};

use crate::FileError;

pub struct CsvFile {
    path: PathBuf,
    bytes: Vec<u8>,
}

pub struct CsvRow {
    /// The line on which it begins.
    pub line: usize,
    pub cells: StringRecord,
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

    pub fn error_at(&self, line: usize, problem: &str) -> FileError {
        FileError { line: Some(line), ..FileError::new(&self.path, problem) }
    }

    fn rows(&self) -> impl Iterator<Item = Result<CsvRow, FileError>> {
        let mut reader =
            ReaderBuilder::new().has_headers(false).flexible(true).from_reader(&self.bytes[..]);
        iter::from_fn(move || {
            let (start, mut record) = (reader.position().clone(), ByteRecord::new());
            let is_row = reader.read_byte_record(&mut record).expect("it is read from memory");
            let written = &self.bytes[start.byte() as usize..reader.position().byte() as usize];
            is_row.then(|| self.row(start.line() as usize, written, record))
        })
    }

    /// `written` begins on `line`, with any blank lines and the end of a Windows line break.
    fn row(&self, line: usize, written: &[u8], record: ByteRecord) -> Result<CsvRow, FileError> {
        let count = |bytes: &[u8], wanted| bytes.iter().filter(|it| **it == wanted).count();
        let blank = written.iter().take_while(|it| b"\r\n".contains(it)).count();
        let line = line + count(&written[..blank], b'\n');
        // The reader would take the rows below for a part of this cell.
        if written.trim_ascii().contains(&b'\n') && count(written, b'"') % 2 == 1 {
            return Err(self.error_at(line, "a quotation mark is not closed"));
        }
        let cells = StringRecord::from_byte_record(record);
        let mut cells = cells.map_err(|_| self.error_at(line, "is not UTF-8 text"))?;
        cells.trim();
        Ok(CsvRow { line, cells })
    }
}
