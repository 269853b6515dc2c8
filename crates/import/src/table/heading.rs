//! The rows at the top of a sheet or a CSV file that name its columns.
//!
//! A header may have two rows, with groups of columns in the upper one. A column that is in no group
//! is merged over both, and a file keeps a merged cell's text in its first row alone.

use std::collections::{BTreeMap, BTreeSet};

use heck::ToSnakeCase;

use super::{Cell, Layout};

/// The header may have so many rows above it, such as a title.
const ROWS_ABOVE_MAX: usize = 100;

/// The cells of a row that are not empty, by their places from 0.
pub type Texts = BTreeMap<usize, String>;

pub struct Heading {
    /// The line on which the names first make a header.
    pub line: usize,
    pub last_line: usize,
    pub names: Texts,
    /// The places whose names are from the row above.
    from_above: Vec<usize>,
}

impl Heading {
    /// `rows` are those that are not empty, each with its line.
    pub fn find(layout: &Layout, rows: impl Iterator<Item = (usize, Texts)>) -> Option<Self> {
        let (mut rows, mut above) = (rows.peekable(), Texts::new());
        for _ in 0..=ROWS_ABOVE_MAX {
            let ((line, row), below) = (rows.next()?, rows.peek());
            // pandas numbers its rows from 0, in a column with no name.
            let is_index = |place| {
                below.and_then(|it| it.1.get(&place)).is_some_and(|it| it == "0")
                    && row.range(..place).next().is_none()
            };
            above.retain(|place, name| {
                !row.contains_key(place) && !has(layout, &row, name) && !is_index(*place)
            });
            let from_above = above.keys().copied().collect();
            above.extend(row.clone());
            if layout.is_header(above.values().map(String::as_str)) {
                let mut heading = Self { line, last_line: line, names: above, from_above };
                rows.next().into_iter().for_each(|below| heading.go_on_in(layout, below));
                return Some(heading);
            }
            // A cell that is alone in its row is a title.
            above = if row.len() > 1 && has_no_number(&row) { row } else { Texts::new() };
        }
        None
    }

    /// `filled` are the places that have values. One with no name is called by its letters, as in a
    /// spreadsheet. What stands above any other place names nothing.
    pub fn fit_to(&mut self, filled: &BTreeSet<usize>) {
        self.names.retain(|place, _| {
            filled.contains(place) || self.from_above.binary_search(place).is_err()
        });
        for &place in filled {
            self.names.entry(place).or_insert_with(|| format!("column {}", letters(place)));
        }
    }

    /// Takes the next row too, if that names a further column and is empty where a row must not be.
    fn go_on_in(&mut self, layout: &Layout, (line, mut below): (usize, Texts)) {
        let is_known = |name: &String| layout.column_named(name).is_some();
        let is_alike = |name: &String| {
            let lacking = layout.columns.iter().filter(|it| !has(layout, &self.names, it.name));
            lacking.filter_map(|it| it.lookalike).any(|it| (it.name)(&name.to_snake_case()))
        };
        let is_taken = |place: &usize| self.names.get(place).is_some_and(is_known);
        let mut merged = self.names.clone();
        merged.retain(|place, _| !below.contains_key(place));
        if layout.is_header(merged.values().map(String::as_str))
            && has_no_number(&below)
            && below.iter().any(|(place, it)| !is_taken(place) && (is_known(it) || is_alike(it)))
        {
            below.retain(|place, name| is_known(name) || !is_taken(place));
            // A group may have a `time` of its own, beside the table's.
            below.retain(|_, name| !has(layout, &merged, name));
            self.names.retain(|_, name| !has(layout, &below, name));
            self.names.extend(below);
            self.last_line = line;
        }
    }
}

/// Whether one of `names` stands for the same column as `name`.
fn has(layout: &Layout, names: &Texts, name: &str) -> bool {
    let column = |name: &str| layout.column_named(name).map(|(index, _)| index);
    column(name).is_some_and(|it| names.values().any(|own| column(own) == Some(it)))
}

fn has_no_number(row: &Texts) -> bool {
    !row.values().any(|text| Cell::from_text(text).is_number())
}

/// Whether it is a name that [`Heading::fit_to`] gives.
pub fn is_by_letters(name: &str) -> bool {
    name.strip_prefix("column ").is_some_and(|it| it.bytes().all(|byte| byte.is_ascii_uppercase()))
}

fn letters(place: usize) -> String {
    let before = (place / 26).checked_sub(1).map(letters).unwrap_or_default();
    format!("{before}{}", char::from(b'A' + (place % 26) as u8))
}
