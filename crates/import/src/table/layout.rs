//! What a reader wants of a table.

use heck::ToSnakeCase;

use super::{Cell, Row, cell::DAY_S, notation::Notation};

pub struct Layout {
    pub columns: &'static [Column],
    /// The header is the first row that names every column of one of these sets.
    pub needs: &'static [&'static [&'static str]],
    /// Whether a line could be a row by itself. One that could is not taken for part of a long cell.
    pub is_row: fn(&Row) -> bool,
    /// For a table in which no column may go unread unnoticed. It applies to each column that is not read.
    pub others: Option<Lookalike>,
}

pub struct Column {
    pub(super) name: &'static str,
    aliases: &'static [&'static str],
    guess: Option<&'static str>,
    pub(super) lookalike: Option<Lookalike>,
    pub(super) is_total: bool,
    pub(super) is_label: bool,
    /// For a column of seconds, the most that it can hold, in days.
    pub(super) days_max: Option<f64>,
    /// What one of its cells shows of how the file writes numbers.
    shows: fn(&str) -> Notation,
    pub(super) may_repeat: bool,
}

/// A column that may have been meant for one that the file lacks. A default would take its place
/// unnoticed, so the file is refused.
#[derive(Clone, Copy)]
pub struct Lookalike {
    /// It is given the name in snake case.
    pub name: fn(&str) -> bool,
    pub cell: fn(&Cell) -> bool,
    /// As `cell`, for a column with no name.
    pub unnamed_cell: fn(&Cell) -> bool,
    pub advice: &'static str,
}

/// How well a name fits a column. Of two names, the better fit is read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fit {
    Guess,
    Alias,
    /// Such as `To Lon` or `toLon`.
    Respelt,
    /// In any letter case.
    Exact,
}

impl Column {
    pub const fn new(name: &'static str) -> Self {
        Self {
            name,
            aliases: &[],
            guess: None,
            lookalike: None,
            is_total: false,
            is_label: false,
            days_max: None,
            shows: Notation::shown_by,
            may_repeat: false,
        }
    }

    /// Other names, in snake case, that can mean nothing else.
    pub const fn or(self, aliases: &'static [&'static str]) -> Self {
        Self { aliases, ..self }
    }

    /// A name that can mean other things too. It counts only in a file that has no header without it.
    pub const fn or_else(self, guess: &'static str) -> Self {
        Self { guess: Some(guess), ..self }
    }

    /// For seconds, which a workbook may hold as days.
    pub const fn seconds(self, max: f64) -> Self {
        Self { days_max: Some(max / DAY_S), ..self }
    }

    /// For a count, which would be multiplied if a merged cell gave it to each of its rows.
    pub const fn total(self) -> Self {
        Self { is_total: true, ..self }
    }

    /// For text that may look like a number, as the call sign `7.1` does, and shows no decimal mark.
    pub const fn text(self) -> Self {
        Self { shows: |_| Notation::Unknown, ..self }
    }

    /// For such text that people read, so that `007` is not `7`.
    pub const fn label(self) -> Self {
        Self { is_label: true, ..self.text() }
    }

    /// For numbers that have no thousands, so that their mark is the decimal one.
    pub const fn degrees(self) -> Self {
        Self { shows: Notation::shown_by_degrees, ..self }
    }

    pub(super) fn notation_of(&self, text: &str) -> Notation {
        (self.shows)(text)
    }

    pub const fn beware_of(self, lookalike: Lookalike) -> Self {
        Self { lookalike: Some(lookalike), ..self }
    }

    /// For a column on which no result depends. The first of its name is read.
    pub const fn may_repeat(self) -> Self {
        Self { may_repeat: true, ..self }
    }

    fn fit(&self, lower: &str, snakes: &[String; 2]) -> Option<Fit> {
        let is = |name: &&str| snakes.iter().any(|snake| snake == name);
        (lower == self.name)
            .then_some(Fit::Exact)
            .or_else(|| is(&self.name).then_some(Fit::Respelt))
            .or_else(|| self.aliases.iter().any(is).then_some(Fit::Alias))
            .or_else(|| self.guess.iter().any(is).then_some(Fit::Guess))
    }
}

impl Layout {
    /// The place in [`Self::columns`] of the column that a file's name stands for.
    pub(super) fn column_named(&self, name: &str) -> Option<(usize, Fit)> {
        let lower = name.trim().to_lowercase();
        let snakes = [name.to_snake_case(), lower.to_snake_case()];
        let fit = |(index, column): (usize, &Column)| Some((index, column.fit(&lower, &snakes)?));
        self.columns.iter().enumerate().find_map(fit)
    }

    pub(super) fn index_of(&self, column: &str) -> Option<usize> {
        self.columns.iter().position(|it| it.name == column)
    }

    pub(super) fn is_header<'a>(&self, names: impl Iterator<Item = &'a str>) -> bool {
        self.is_header_by(Fit::Guess, names)
    }

    /// Whether the names that fit at least so well make a header.
    pub(super) fn is_header_by<'a>(
        &self,
        least: Fit,
        names: impl Iterator<Item = &'a str>,
    ) -> bool {
        let named = names.filter_map(|name| self.column_named(name)).filter(|it| it.1 >= least);
        let named = Vec::from_iter(named.map(|(index, _)| self.columns[index].name));
        self.needs.iter().any(|set| set.iter().all(|name| named.contains(name)))
    }

    /// The problem of a file with no header.
    pub(super) fn no_header(&self) -> String {
        let listed = |set: &&[&str]| match set.split_last() {
            Some((last, rest)) if !rest.is_empty() => format!("{} and {last}", rest.join(", ")),
            _ => set.concat(),
        };
        let sets = Vec::from_iter(self.needs.iter().map(listed));
        format!("it must name the columns {}", sets.join("; or "))
    }
}
