//! Where people live, from a CSV file.

use std::path::Path;

use baton_protocol::Point;

use crate::{CsvFile, CsvRow, FileError, Projection, millimetres};

/// Some people at one place: a house, a census block, a cell of a raster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settlement {
    pub at: Point,
    pub people: u32,
}

/// Reads the columns `x_m` and `y_m`, or `lon` and `lat`; and `people`, if there is one.
pub fn read_population(path: &Path, projection: &Projection) -> Result<Vec<Settlement>, FileError> {
    let file = CsvFile::read(path)?;
    let (names, rows) = file.table()?;
    let column = |name: &str| names.iter().position(|other| other == name);
    let degrees = column("lon").zip(column("lat"));
    let Some((east, north)) = degrees.or(column("x_m").zip(column("y_m"))) else {
        let problem = "the first line must name the columns x_m and y_m, or lon and lat";
        return Err(file.error_at(1, problem));
    };
    let people = names.iter().position(|name| name.eq_ignore_ascii_case("people"));

    let settlement = |row: CsvRow| {
        file.check_is_one(&row, |it| [east, north].iter().all(|n| it[*n].parse::<f64>().is_ok()))?;
        let CsvRow { line, cells: row, .. } = row;
        let wrong = |key: &str, problem: &str| FileError {
            key: Some(key.to_owned()),
            ..file.error_at(line, problem)
        };
        let number = |n: usize| row[n].parse().map_err(|_| wrong(&names[n], "must be a number"));
        let count =
            |n: usize| row[n].parse().map_err(|_| wrong("people", "must be a whole number"));
        let place = [number(east)?, number(north)?];
        let at = match (degrees, place.map(millimetres)) {
            (Some(_), _) => projection.point(place),
            (None, [x, y]) => x.zip(y).map(|(x, y)| Point { x, y }),
        };
        let at = at.filter(|at| at.x >= 0 && at.y >= 0).ok_or_else(|| {
            let both = format!("{}, {}", &names[east], &names[north]);
            wrong(&both, "must be north-east of the world's origin, and within 2,000 km of it")
        })?;
        Ok(Settlement { at, people: people.map_or(Ok(1), count)? })
    };
    rows.map(|row| row.and_then(settlement)).collect()
}
