//! One row, whatever its format, read by the names of its layout.

use std::{borrow::Cow, cell, ops::RangeInclusive};

use baton_setup::ExerciseTime;

use super::{
    Cell, Layout,
    cell::{DAY_S, seems_days},
    geometry,
    notation::Notation,
};

pub struct Row<'a> {
    layout: &'a Layout,
    /// In the order of the layout's columns, with `None` for one that the file lacks.
    cells: Vec<Option<Cell>>,
    line: Option<usize>,
    /// That of its file. Without one, the row's own numbers must show it.
    notation: Option<Notation>,
    asked: cell::Cell<u64>,
    /// Then it may be a title.
    pub is_above_header: bool,
}

impl<'a> Row<'a> {
    pub(super) fn new(layout: &'a Layout, cells: Vec<Option<Cell>>) -> Self {
        Self { layout, cells, line: None, notation: None, asked: 0.into(), is_above_header: false }
    }

    pub(super) fn on(self, line: Option<usize>, notation: Option<Notation>) -> Self {
        Self { line, notation, ..self }
    }

    /// A bit for each column that has been asked for.
    pub(super) fn asked(&self) -> u64 {
        self.asked.get()
    }

    /// The line on which it begins, if its format has lines.
    pub fn line(&self) -> Option<usize> {
        self.line
    }

    /// It is empty if the file has no such column. From now on the column counts as used.
    pub fn cell(&self, column: &str) -> &Cell {
        let index = self.index_of(column);
        self.asked.update(|asked| asked | 1 << index);
        self.cells[index].as_ref().unwrap_or(&Cell::Empty)
    }

    /// Whether it has a value there. The column does not count as used for that.
    pub fn has(&self, column: &str) -> bool {
        self.cells[self.index_of(column)].as_ref().is_some_and(|cell| !cell.is_missing())
    }

    /// Its text there, if it has any. The column does not count as used for that.
    pub fn peek(&self, column: &str) -> String {
        let cell = self.cells[self.index_of(column)].as_ref();
        cell.and_then(|cell| cell.text().ok()).unwrap_or_default().into()
    }

    pub fn is_in_file(&self, column: &str) -> bool {
        self.cells[self.index_of(column)].is_some()
    }

    fn index_of(&self, column: &str) -> usize {
        self.layout.index_of(column).expect("a reader asks for the columns of its own layout")
    }

    pub fn text(&self, column: &str) -> Result<Cow<'_, str>, String> {
        self.cell(column).text().map_err(|what| format!("{column}: must be text, and is {what}"))
    }

    pub fn number(&self, column: &str, range: RangeInclusive<f64>) -> Result<Option<f64>, String> {
        let wanted = || format!("a number from {} to {}", range.start(), range.end());
        self.number_that(column, |number| range.contains(&number), wanted)
    }

    pub fn count(&self, column: &str) -> Result<Option<u32>, String> {
        let is_whole = |number: f64| f64::from(number as u32) == number;
        let count = self.number_that(column, is_whole, || "a whole number".into())?;
        // Places are often pasted in with decimal points, among counts whose points mark thousands.
        if let (Some(count), Cell::Text(text)) = (count, self.cell(column))
            && let Some(larger) = Notation::Unknown.readings(text).find(|other| *other > count)
        {
            return Err(ambiguous(column, text, count, larger));
        }
        Ok(count.map(|count| count as u32))
    }

    /// A number of seconds, a duration in its own unit, or a time such as `00:20:00`.
    pub fn seconds(&self, column: &str, range: RangeInclusive<f64>) -> Result<Option<f64>, String> {
        match *self.cell(column) {
            Cell::SecondsOrDays(number) => return Err(seconds_or_days(column, number)),
            // Such a workbook may have been converted to another format.
            Cell::Number(days @ 0.0..1.0) if seems_days(days) => {
                return Err(seconds_or_days(column, days));
            }
            _ => {}
        }
        let time = self.cell(column).text().ok().and_then(|it| it.parse::<ExerciseTime>().ok());
        match time.map(ExerciseTime::seconds).filter(|seconds| range.contains(seconds)) {
            Some(seconds) => Ok(Some(seconds)),
            None => self.number(column, range),
        }
    }

    fn number_that(
        &self,
        column: &str,
        fits: impl Fn(f64) -> bool,
        wanted: impl Fn() -> String,
    ) -> Result<Option<f64>, String> {
        let wrong = |what: &str| format!("{column}: must be {}, and is {what}", wanted());
        let text = match self.cell(column) {
            cell if cell.is_missing() => return Ok(None),
            Cell::Number(number) if fits(*number) => return Ok(Some(*number)),
            cell => cell.text().map_err(wrong)?,
        };
        let notation = self.notation.unwrap_or_else(|| self.own_notation());
        let mut readings = notation.readings(&text).filter(|number| fits(*number));
        match (readings.next(), readings.next()) {
            (Some(number), None) => Ok(Some(number)),
            (Some(one), Some(other)) => Err(ambiguous(column, &text, one, other)),
            (None, _) if Notation::Unknown.readings(&text).any(&fits) => Err(format!(
                "{column}: {text} has another decimal mark than the other numbers. Use one \
                 throughout, and no mark for thousands"
            )),
            (None, _) => Err(wrong(&format!("{text:.60}"))),
        }
    }

    fn own_notation(&self) -> Notation {
        Notation::of_all(self.layout.columns.iter().zip(&self.cells).map(|it| match it {
            (column, Some(Cell::Text(text))) => column.notation_of(text),
            _ => Notation::Unknown,
        }))
    }

    /// Two columns that must be given together.
    pub fn pair(
        &self,
        [first, second]: [&str; 2],
        [first_max, second_max]: [f64; 2],
    ) -> Result<Option<[f64; 2]>, String> {
        let one = self.number(first, -first_max..=first_max)?;
        match (one, self.number(second, -second_max..=second_max)?) {
            (Some(one), Some(other)) => Ok(Some([one, other])),
            (None, None) => Ok(None),
            (Some(_), None) => Err(format!("{second}: must be given with {first}")),
            (None, Some(_)) => Err(format!("{first}: must be given with {second}")),
        }
    }

    /// The longitudes and latitudes of the point or line in `geometry`. It is empty if there is none.
    pub fn geometry(&self) -> Result<Vec<[f64; 2]>, String> {
        geometry::lon_lats(self.cell("geometry")).map_err(|problem| format!("geometry: {problem}"))
    }
}

fn ambiguous(column: &str, text: &str, one: f64, other: f64) -> String {
    format!(
        "{column}: {text} could be {one} or {other}. Write it with no mark for thousands, and not \
         with three decimals"
    )
}

fn seconds_or_days(column: &str, number: f64) -> String {
    let seconds = (number * DAY_S * 1e3).round() / 1e3;
    format!(
        "{column}: {number} could be seconds, or a duration, in days, as pandas and Polars save one \
         in a workbook. Save the column as text, with {number} for seconds or {seconds} for days"
    )
}
