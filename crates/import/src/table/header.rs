//! Which of a file's columns is which of a layout's.

use heck::ToSnakeCase;

use super::{
    Cell, Column, ColumnsRead, Layout, Lookalike, Row, Take, heading::is_by_letters, layout::Fit,
    notation::Notation,
};

pub struct Header<'a> {
    layout: &'a Layout,
    pub names: Vec<String>,
    /// For each of the layout's columns, its place in the file.
    places: Vec<Option<usize>>,
    lookalikes: Vec<(usize, Lookalike)>,
    /// Before this place, numbers in columns with no name are those that pandas gives its rows.
    first_named: usize,
    /// A bit for each of the layout's columns, once a reader has asked for it.
    asked: u64,
}

impl<'a> Header<'a> {
    /// `geometry` is the place of the column that the file itself calls its geometry.
    pub fn new(
        layout: &'a Layout,
        names: Vec<String>,
        geometry: Option<usize>,
    ) -> Result<Self, String> {
        let mut fits = vec![Vec::<(Fit, usize)>::new(); layout.columns.len()];
        let (mut strangers, mut unnamed) = (Vec::new(), Vec::new());
        let declared = geometry.map(|_| "geometry");
        let all = names.iter().map(String::as_str).chain(declared);
        let least = if layout.is_header_by(Fit::Alias, all) { Fit::Alias } else { Fit::Guess };
        for (place, name) in names.iter().enumerate() {
            match layout.column_named(name).filter(|(_, fit)| *fit >= least) {
                _ if Some(place) == geometry => {}
                _ if name.is_empty() => {}
                _ if is_by_letters(name) => unnamed.push(place),
                Some((index, fit)) => fits[index].push((fit, place)),
                None => strangers.push((place, name.to_snake_case())),
            }
        }
        if let Some((index, place)) = layout.index_of("geometry").zip(geometry) {
            fits[index] = vec![(Fit::Exact, place)];
        }
        let (mut places, mut lookalikes) = (Vec::new(), Vec::new());
        for (column, fits) in layout.columns.iter().zip(fits) {
            let best = fits.iter().map(|(fit, _)| *fit).max();
            let mut best = fits.into_iter().filter(|(fit, _)| Some(*fit) == best).map(|it| it.1);
            let place = best.next();
            if let Some((first, second)) = place.zip(best.next()).filter(|_| !column.may_repeat) {
                let (name, first, second) = (column.name, &names[first], &names[second]);
                return Err(format!(
                    "two columns are named {name} ({first}, {second}): rename or delete one"
                ));
            }
            if let (None, Some(lookalike)) = (place, column.lookalike) {
                let alike = strangers.iter().filter(|(_, name)| (lookalike.name)(name));
                lookalikes.extend(alike.map(|(place, _)| (*place, lookalike)));
                let lookalike = Lookalike { cell: lookalike.unnamed_cell, ..lookalike };
                lookalikes.extend(unnamed.iter().map(|place| (*place, lookalike)));
            }
            places.push(place);
        }
        if let Some(others) = layout.others {
            let is_unread = |place| !places.contains(&Some(place)) && Some(place) != geometry;
            for (place, name) in names.iter().enumerate().filter(|(place, _)| is_unread(*place)) {
                if name.is_empty() || is_by_letters(name) {
                    lookalikes.push((place, Lookalike { cell: others.unnamed_cell, ..others }));
                } else if (others.name)(&in_words(name)) {
                    lookalikes.push((place, others));
                }
            }
        }
        let first_named = names.iter().take_while(|it| it.is_empty() || is_by_letters(it)).count();
        Ok(Self { layout, names, places, lookalikes, first_named, asked: 0 })
    }

    /// The places of the columns that are read.
    pub fn known(&self) -> impl Iterator<Item = usize> {
        self.places.iter().flatten().copied()
    }

    /// Those of the layout's columns that the file has, each with its place.
    pub fn columns(&self) -> impl Iterator<Item = (&Column, usize)> {
        self.layout.columns.iter().zip(&self.places).filter_map(|(it, place)| Some((it, (*place)?)))
    }

    /// The places of the columns that are only looked at.
    pub fn lookalikes(&self) -> impl Iterator<Item = usize> {
        self.lookalikes.iter().map(|(place, _)| *place)
    }

    /// `cell` gives the cell at a place in the file.
    pub fn row(&self, cell: impl Fn(usize) -> Cell) -> Row<'a> {
        let cells = self.places.iter().map(|place| place.map(&cell));
        Row::new(self.layout, cells.collect())
    }

    /// Refuses a line above the header that is a whole row, as sorting a sheet with its header leaves.
    pub fn check_above(
        &self,
        cell: impl Fn(usize) -> Cell,
        read: &mut ColumnsRead,
    ) -> Result<(), String> {
        let mut row = self.row(cell);
        row.is_above_header = true;
        read.above.push(row.peek(self.layout.columns[0].name));
        let is_whole = self.layout.needs.iter().any(|set| set.iter().all(|it| row.has(it)));
        if is_whole && (self.layout.is_row)(&row) {
            return Err("this row is above the columns' names: move those to the top".into());
        }
        Ok(())
    }

    /// Gives one row to its reader, unless it repeats the header, as files that were joined do.
    pub fn give(
        &mut self,
        (line, notation): (Option<usize>, Option<Notation>),
        cell: impl Fn(usize) -> Cell,
        take: Take,
    ) -> Result<(), String> {
        if let Some(names) = self.as_header(&cell) {
            return (0..)
                .zip(names)
                .try_for_each(|(place, name)| self.check_repeated(place, &name));
        }
        for (place, lookalike) in &self.lookalikes {
            let cell = cell(*place);
            if (lookalike.cell)(&cell) && (*place >= self.first_named || !cell.is_number()) {
                return Err(format!("{}: {}", self.names[*place], lookalike.advice));
            }
        }
        let row = self.row(cell).on(line, notation);
        take(&row)?;
        self.asked |= row.asked();
        Ok(())
    }

    /// A row's cells as names, if it would have been taken for the header had it come first.
    fn as_header(&self, cell: impl Fn(usize) -> Cell) -> Option<Vec<String>> {
        // To match names is slow, and nearly every row of a large table has a number or a geometry.
        let may_be_name = |cell| match cell {
            Cell::Text(it) => it.bytes().filter(u8::is_ascii_digit).nth(1).is_none(),
            other => matches!(other, Cell::Empty),
        };
        let name = |place| match cell(place) {
            // A file that was joined on may have begun with a byte order mark.
            Cell::Text(it) => it.trim_start_matches('\u{feff}').into(),
            _ => String::new(),
        };
        self.known().map(&cell).all(may_be_name).then_some(())?;
        let names = Vec::from_iter((0..self.names.len()).map(name));
        self.layout.is_header(names.iter().map(String::as_str)).then_some(names)
    }

    /// Refuses a name in a second header, if the rows below would be misread by the first.
    fn check_repeated(&self, place: usize, name: &str) -> Result<(), String> {
        let first = &self.names[place];
        let named = self.layout.column_named(name).filter(|(_, fit)| *fit >= Fit::Alias);
        let named = named.map(|(index, _)| index);
        let read = self.places.iter().position(|it| *it == Some(place));
        let lacking = self.layout.columns.iter().zip(&self.places).filter(|it| it.1.is_none());
        let mut lookalikes =
            lacking.filter_map(|(column, _)| column.lookalike).chain(self.layout.others);
        let is_alike =
            read.is_none() && !name.is_empty() && lookalikes.any(|it| (it.name)(&in_words(name)));
        if name.eq_ignore_ascii_case(first) || (named == read && !is_alike) {
            return Ok(());
        }
        let difference = match name {
            "" => format!("without the column {first}"),
            _ => format!("with a column {name} that the first lacks here"),
        };
        Err(format!("this is a second header, {difference}. Give all rows the same columns"))
    }

    pub fn add_to(&self, read: &mut ColumnsRead) {
        let mut unused = Vec::from_iter(self.names.iter().map(Some));
        for (index, (column, place)) in self.layout.columns.iter().zip(&self.places).enumerate() {
            if let Some(place) = place.filter(|_| self.asked >> index & 1 == 1) {
                read.add_used(&self.names[place], column.name);
                unused[place] = None;
            }
        }
        unused.into_iter().flatten().for_each(|name| read.add_unused(name));
    }
}

/// A column's name in snake case, which would leave nothing of `#`.
fn in_words(name: &str) -> String {
    if name == "#" { "number".into() } else { name.to_snake_case() }
}
