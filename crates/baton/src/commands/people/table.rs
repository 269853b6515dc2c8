//! People's terms, as they are typed or saved in a table. Whatever is left out grants the least.

use std::{
    collections::BTreeSet,
    path::Path,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use baton_client::folded;
use baton_gateway::{PEOPLE_MAX, Person, Role, UNITS_MAX, Units};
use baton_import::{Cell, Column, ColumnsRead, Layout, Lookalike, Row, name_of, read_table};
use baton_protocol::Name;
use baton_setup::FileError;
use chrono::{Datelike, NaiveDate};

use crate::{order::Subject, parse};

/// Were such a column not read, its tokens would last for longer than was meant.
const LIKE_EXPIRES: Lookalike = Lookalike {
    name: |name| ["expir", "until", "valid", "end_", "_end"].iter().any(|it| name.contains(it)),
    cell: |cell| !cell.is_missing(),
    unnamed_cell: |_| false,
    advice: "if this is when the token ends, name the column expires. If not, add a column expires",
};

const LAYOUT: Layout = Layout {
    columns: &[
        Column::new("name").or(&["person", "full_name"]).label(),
        Column::new("role"),
        Column::new("units").or(&["unit"]).label(),
        Column::new("expires").or(&["expiry"]).text().beware_of(LIKE_EXPIRES),
    ],
    needs: &[&["name", "role"], &["name", "units"]],
    is_row: |row| row.has("name") && role_named(&row.peek("role")).is_some(),
};

pub struct Terms<'a> {
    pub name: &'a str,
    pub role: &'a str,
    pub units: &'a str,
}

/// `expiry_of` is asked about each name whose row gives none.
pub fn read_people(
    path: &Path,
    expiry_of: impl Fn(&str) -> SystemTime,
) -> Result<(Vec<Person>, ColumnsRead), FileError> {
    let (mut people, mut names) = (Vec::new(), BTreeSet::new());
    let columns = read_table(path, &LAYOUT, |row| {
        let expires = match &*given(row, "expires")? {
            "" => None,
            text => Some(expiry(text).map_err(|why| format!("expires: {why}"))?),
        };
        let (name, role, units) = (&name_of(row)?, &given(row, "role")?, &given(row, "units")?);
        let person =
            Terms { name, role, units }.until(|name| expires.unwrap_or_else(|| expiry_of(name)))?;
        if !names.insert(folded(&person.name)) {
            return Err(format!(
                "name: {name} has a row already. Give each person one, and a name of their own"
            ));
        } else if people.len() == PEOPLE_MAX {
            return Err(format!("there may be {PEOPLE_MAX} people"));
        }
        people.push(person);
        Ok(())
    })?;
    Ok((people, columns))
}

fn given(row: &Row, column: &str) -> Result<String, String> {
    Ok(match row.cell(column) {
        Cell::List(items) => items.join(","),
        Cell::Other(what) => return Err(format!("{column}: it is {what}. Save the table as CSV")),
        cell if cell.is_missing() => String::new(),
        _ => row.text(column)?.into(),
    })
}

impl Terms<'_> {
    pub fn until(&self, expiry_of: impl Fn(&str) -> SystemTime) -> Result<Person, String> {
        let name = self.name.parse::<Name>().map_err(|why| format!("name: {why}"))?.to_string();
        if name.starts_with(['=', '+', '-', '@']) {
            return Err(format!("name: a spreadsheet would take {name} for a formula"));
        }
        let (role, units) = (self.role.trim(), self.units.trim());
        let role = match (role, units) {
            ("", "") => Role::View,
            ("", _) => Role::Command,
            _ => role_named(role).ok_or_else(|| {
                format!("role: must be view, command or control, and is {role:.60}")
            })?,
        };
        let is_all = units.eq_ignore_ascii_case("all");
        let units = match role {
            Role::Command if !is_all => {
                Some(units_in(units).map_err(|why| format!("units: {why}"))?)
            }
            _ if is_all || units.is_empty() => None,
            _ => return Err("units: they limit only the role command, so leave them out".into()),
        };
        let expires_unix_s =
            expiry_of(&name).duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        Ok(Person { name, role, units, expires_unix_s })
    }
}

fn role_named(word: &str) -> Option<Role> {
    Role::ALL.into_iter().find(|role| role.name().eq_ignore_ascii_case(word))
}

fn units_in(text: &str) -> Result<Units, String> {
    let mut units = Units::default();
    for unit in text.split([',', ';', '\n']).map(str::trim).filter(|it| !it.is_empty()) {
        match unit.parse()? {
            Subject::Id(id) => units.ids.push(id.0),
            Subject::Name(name) => units.names.push(name.to_string()),
            // To guess wrongly would hand over somebody else's unit.
            Subject::Number(..) => return Err(format!("write name={unit} or id={unit}")),
            Subject::Row(_) => return Err(format!("write name={unit}")),
        }
    }
    match units.names.len() + units.ids.len() {
        0 => Err("name the entities that this person may command, or write all".into()),
        1..=UNITS_MAX => Ok(units),
        _ => Err(format!("there may be {UNITS_MAX}")),
    }
}

pub fn expiry(text: &str) -> Result<SystemTime, String> {
    let time = parse::time(text).or_else(|_| end_of_day(text))?;
    if time <= SystemTime::now() { Err(format!("{text} has passed")) } else { Ok(time) }
}

/// In UTC.
fn end_of_day(text: &str) -> Result<SystemTime, String> {
    let spaced = Vec::from_iter(text.split(['-', '/', '.', ',', ' ']).filter(|it| !it.is_empty()));
    let mut orders = vec!["%Y %m %d", "%d %m %Y", "%d %B %Y", "%B %d %Y"];
    // Nobody who writes dots puts the month first.
    orders.extend((!text.contains('.')).then_some("%m %d %Y"));
    let read = |order| NaiveDate::parse_from_str(&spaced.join(" "), order).ok();
    let days = BTreeSet::from_iter(
        orders.into_iter().filter_map(read).filter(|it| (1971..=2100).contains(&it.year())),
    );
    match Vec::from_iter(days)[..] {
        [day] => Ok(UNIX_EPOCH + Duration::from_secs(86_400) * (day.to_epoch_days() as u32 + 1)),
        [one, other] => Err(format!("{text} could be {one} or {other}: write it so")),
        _ => Err(format!("write {text:.60} as 2027-03-08, 2027-03-08T17:00:00Z or +12h")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn terms(role: &str, units: &str) -> Result<(Role, Option<String>), String> {
        let person = Terms { name: "Ann", role, units }.until(|_| UNIX_EPOCH)?;
        Ok((person.role, person.units.map(|it| it.to_string())))
    }

    #[test]
    fn what_is_left_out_or_unclear_grants_nothing() {
        assert_eq!(terms("", ""), Ok((Role::View, None)));
        assert_eq!(terms("Control", ""), Ok((Role::Control, None)));
        assert_eq!(terms("", "ALL"), Ok((Role::Command, None)));
        let some = Some("Engine 7, 12, id=5".into());
        assert_eq!(terms("", " Engine 7;id=5, name=12,"), Ok((Role::Command, some)));
        for (role, units) in [
            ("command", ""),
            ("", ","),
            ("", "7"),
            ("control", "Bus"),
            ("view", "Bus"),
            ("chief", ""),
        ] {
            assert!(terms(role, units).is_err(), "{role} {units}");
        }
        assert!(Terms { name: "=1+1", role: "", units: "" }.until(|_| UNIX_EPOCH).is_err());
    }

    #[test]
    fn a_day_lasts_to_its_end_and_one_that_is_unclear_or_past_is_refused() {
        assert_eq!(expiry("2099-03-08"), expiry("2099-03-09T00:00:00Z"));
        for day in
            ["2099/3/28", "28/03/2099", "3/28/2099", "28.3.2099", "28 Mar 2099", "March 28, 2099"]
        {
            assert_eq!(expiry(day).unwrap(), expiry("2099-03-28").unwrap(), "{day}");
        }
        assert!(["01/02/2099", "2001-01-01", "now", "7"].iter().all(|it| expiry(it).is_err()));
    }
}
