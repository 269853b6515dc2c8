//! The rows at the top of a sheet or a CSV file that name its columns.
//!
//! A header may have two rows, with groups of columns in the upper one. A column that is in no group
//! is merged over both, and a file keeps a merged cell's text in its first row alone.

use std::collections::BTreeMap;

use super::Layout;

/// The header may have so many rows above it, such as a title.
const ROWS_ABOVE_MAX: usize = 100;

/// The cells of a row that are not empty, by their places from 0.
pub type Texts = BTreeMap<usize, String>;

pub struct Heading {
    /// The line on which the names first make a header.
    pub line: usize,
    pub last_line: usize,
    pub names: Texts,
}

impl Heading {
    /// `rows` are those that are not empty, each with its line.
    pub fn find(layout: &Layout, rows: impl Iterator<Item = (usize, Texts)>) -> Option<Self> {
        let (mut rows, mut above) = (rows.fuse(), Texts::new());
        for _ in 0..=ROWS_ABOVE_MAX {
            let (line, row) = rows.next()?;
            let mut heading = Self { line, last_line: line, names: row.clone() };
            above.retain(|place, name| !row.contains_key(place) && !heading.has(layout, name));
            heading.names.extend(above);
            if layout.is_header(heading.names.values().map(String::as_str)) {
                rows.next().into_iter().for_each(|below| heading.go_on_in(layout, below));
                return Some(heading);
            }
            // A cell that is alone in its row is a title.
            above = if row.len() > 1 { row } else { Texts::new() };
        }
        None
    }

    /// Calls each of these places that has no name by its letters, as a spreadsheet does.
    pub fn name_by_letters(&mut self, filled: impl Iterator<Item = usize>) {
        for place in filled {
            self.names.entry(place).or_insert_with(|| format!("column {}", letters(place)));
        }
    }

    /// Whether it has the column that this name stands for.
    fn has(&self, layout: &Layout, name: &str) -> bool {
        let column = |name: &str| layout.column_named(name).map(|(index, _)| index);
        column(name).is_some_and(|it| self.names.values().any(|own| column(own) == Some(it)))
    }

    /// Takes the next row too, if that names a further column and is empty where a row must not be.
    fn go_on_in(&mut self, layout: &Layout, (line, below): (usize, Texts)) {
        let is_further = |it: &String| layout.column_named(it).is_some() && !self.has(layout, it);
        let merged = self.names.iter().filter(|(place, _)| !below.contains_key(place));
        if below.values().any(is_further) && layout.is_header(merged.map(|it| it.1.as_str())) {
            self.names.extend(below);
            self.last_line = line;
        }
    }
}

/// Those of a name that [`Heading::name_by_letters`] gave.
pub fn letters_in(name: &str) -> Option<&str> {
    name.strip_prefix("column ").filter(|it| it.bytes().all(|byte| byte.is_ascii_uppercase()))
}

fn letters(place: usize) -> String {
    let before = (place / 26).checked_sub(1).map(letters).unwrap_or_default();
    format!("{before}{}", char::from(b'A' + (place % 26) as u8))
}
