//! Where people live.

use std::path::Path;

use baton_protocol::Point;
use baton_setup::{FileError, Projection, Settlement, millimetres};

use crate::{
    Cell, Column, ColumnsRead, Layout, Lookalike, Row,
    places::{GEOMETRY, LAT, LON, Place},
    read_table,
};

/// A census calls its count anything, such as `Tot_P_P` or `Einwohner`.
const ANY_NUMBER: Lookalike = Lookalike {
    name: |name| !is_identifier(name),
    cell: Cell::is_number,
    unnamed_cell: Cell::is_number,
    advice: "if this counts people, name the column people. If each row is one person, add a \
             column people with 1 in each row",
};

const LAYOUT: Layout = Layout {
    columns: &[
        GEOMETRY,
        LON,
        LAT,
        Column::new("x_m"),
        Column::new("y_m"),
        Column::new("people")
            .or(&["population", "pop", "persons", "residents", "inhabitants"])
            .total()
            .beware_of(ANY_NUMBER),
    ],
    needs: &[&["lon", "lat"], &["x_m", "y_m"], &["geometry"]],
    is_row: |row| matches!(place_of(row, &Projection::new([0.0; 2])), Ok([_, _])),
    others: None,
};

/// With no column `people`, each row is one person.
pub fn read_population(
    path: &Path,
    projection: &Projection,
) -> Result<(Vec<Settlement>, ColumnsRead), FileError> {
    let (mut population, mut is_counted) = (Vec::new(), None);
    let columns = read_table(path, &LAYOUT, |row| {
        let [x, y] = place_of(row, projection)?.map(millimetres);
        let at = x.zip(y).map(|(x, y)| Point { x, y }).filter(|at| at.x >= 0 && at.y >= 0);
        let at =
            at.ok_or("it must be north-east of the world's origin, and within 2,000 km of it")?;
        let people = row.count("people")?;
        if people.is_some() != *is_counted.get_or_insert(row.is_in_file("people")) {
            return Err("people: must be a whole number in every row".into());
        }
        population.push(Settlement { at, people: people.unwrap_or(1) });
        Ok(())
    })?;
    if population.is_empty() {
        return Err(FileError::new(path, "it has no rows"));
    }
    Ok((population, columns))
}

/// The columns come first, since a census block has its outline beside its centre.
fn place_of(row: &Row, projection: &Projection) -> Result<[f64; 2], String> {
    if let Some(place) = Place::START.read(row, projection)? {
        return Ok(place);
    }
    match row.geometry()?[..] {
        [point] => Ok(projection.east_north(point)),
        _ => Err("it needs a point, lon and lat, or x_m and y_m".into()),
    }
}

/// Whether a column of this name numbers its rows.
fn is_identifier(name: &str) -> bool {
    let words = ["", "id", "fid", "gid", "objectid", "index", "unnamed"];
    name.split('_').any(|word| words.contains(&word))
}
