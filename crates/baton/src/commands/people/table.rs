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
use chrono::{Datelike, FixedOffset, NaiveDate, NaiveTime, Timelike};

use crate::{order::Subject, parse};

const DAY_S: i64 = 86_400;
const MIDNIGHT: &str = "T00:00:00";

/// Columns that say only who somebody is. Any other may have been meant to limit them, as `Access`, `Ends`
/// or `Active` would be.
const HARMLESS: &[&str] = &[
    "address",
    "agency",
    "badge",
    "brigade",
    "call_sign",
    "callsign",
    "crew",
    "department",
    "e_mail",
    "email",
    "email_address",
    "first_name",
    "id",
    "index",
    "index_level_0",
    "job_title",
    "last_name",
    "mobile",
    "no",
    "number",
    "organisation",
    "organization",
    "phone",
    "phone_number",
    "radio",
    "rank",
    "station",
    "surname",
    "team",
    "telephone",
    "unnamed_0",
];
/// A column whose name begins with one of these is for its readers alone.
const REMARKS: [&str; 3] = ["note", "comment", "remark"];

const LAYOUT: Layout = Layout {
    columns: &[
        Column::new("name").or(&["person", "full_name"]).label(),
        Column::new("role"),
        Column::new("units").or(&["unit"]).label(),
        Column::new("expires").or(&["expiry"]).text(),
    ],
    needs: &[&["name", "role"], &["name", "units"]],
    // A title may fill any cell, but gives no role.
    is_row: |row| match row.has("role") || row.is_above_header && row.is_in_file("role") {
        true => row.has("name") && role_named(&row.peek("role")).is_some(),
        false => row.has("name") && row.has("units"),
    },
    others: Some(Lookalike {
        name: |name| !HARMLESS.contains(&name) && !REMARKS.iter().any(|it| name.starts_with(it)),
        cell: |cell| !cell.is_missing(),
        unnamed_cell: |cell| !cell.is_missing(),
        advice: "this column is not understood, and may have been meant to limit somebody. Name it \
                 role, units or expires if it is that. If not, delete it, or begin its name with Note",
    }),
};

/// A person as they were given. Without an expiry, theirs has yet to be filled in.
pub struct Given {
    pub person: Person,
    pub expires: Option<SystemTime>,
}

pub struct Terms<'a> {
    pub name: &'a str,
    pub role: &'a str,
    pub units: &'a str,
}

pub fn read_people(path: &Path, now: SystemTime) -> Result<(Vec<Given>, ColumnsRead), FileError> {
    let (mut people, mut names) = (Vec::new(), BTreeSet::new());
    let (mut midnights, mut has_times) = (Vec::new(), false);
    let columns = read_table(path, &LAYOUT, |row| {
        match row.cell("expires") {
            Cell::Date(it) if it.ends_with(MIDNIGHT) => midnights.push(people.len()),
            Cell::Date(it) => has_times |= it.contains('T'),
            _ => {}
        }
        let expires = match &*given(row, "expires")? {
            "" => None,
            text => Some(expiry(text, now).map_err(|why| format!("expires: {why}"))?),
        };
        let (name, role, units) = (&name_of(row)?, &given(row, "role")?, &given(row, "units")?);
        let person = Terms { name, role, units }.person()?;
        if !names.insert(folded(&person.name)) {
            return Err(format!(
                "name: {name} has a row already. Give each person one, and a name of their own"
            ));
        } else if people.len() == PEOPLE_MAX {
            return Err(format!("there may be {PEOPLE_MAX} people"));
        }
        people.push(Given { person, expires });
        Ok(())
    })?;
    // pandas shows every day in a workbook as a midnight. Only among other times is that one too.
    for place in midnights.into_iter().filter(|_| has_times) {
        let Given { expires, .. } = &mut people[place];
        *expires = expires.map(|it| it - Duration::from_secs(DAY_S.unsigned_abs()));
    }
    Ok((people, columns))
}

fn given(row: &Row, column: &str) -> Result<String, String> {
    Ok(match row.cell(column) {
        Cell::List(items) => items.join(","),
        Cell::Date(date) if column == "expires" => date.trim_end_matches(MIDNIGHT).into(),
        Cell::Other(what) => return Err(format!("{column}: it is {what}. Save the table as CSV")),
        cell if cell.is_missing() => String::new(),
        _ => row.text(column)?.into(),
    })
}

impl Terms<'_> {
    /// Their token has expired, until it is given a time.
    pub fn person(&self) -> Result<Person, String> {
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
        Ok(Person { name, role, units, expires_unix_s: 0 })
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

pub fn expiry(text: &str, now: SystemTime) -> Result<SystemTime, String> {
    let unclear = || format!("write {text:.60} as 2027-03-08, 2027-03-08T17:00:00Z or +12h");
    let time = match text.trim().strip_prefix('+') {
        Some(wait) => now.checked_add(parse::wait(wait)?).ok_or_else(unclear)?,
        None => {
            let (day, seconds) = day_and_seconds(text.trim()).ok_or_else(unclear)?;
            let day = match Vec::from_iter(days_meant_by(day))[..] {
                [day] => i64::from(day.to_epoch_days()),
                [one, other] => {
                    return Err(format!("{day} could be {one} or {other}: write it so"));
                }
                _ => return Err(unclear()),
            };
            UNIX_EPOCH + Duration::from_secs((day * DAY_S + seconds).unsigned_abs())
        }
    };
    if time <= now { Err(format!("{text} has passed")) } else { Ok(time) }
}

/// The text of a day, and the seconds since it began in UTC. With no time, it is the whole day.
fn day_and_seconds(text: &str) -> Option<(&str, i64)> {
    let Some((before, _)) = text.split_once(':') else { return Some((text, DAY_S)) };
    let day = before.trim_end_matches(|it: char| it.is_ascii_digit());
    let time = text[day.len()..].to_uppercase();
    let (time, zone) = time.split_at(time.find(['+', '-']).unwrap_or(time.len()));
    let ahead_s = match zone {
        "" => 0,
        _ if could_be_a_shift(day, time, zone) => return None,
        _ => offset_s(zone)?,
    };
    let bare = ["Z", "UTC"].iter().find_map(|it| time.strip_suffix(it)).unwrap_or(time);
    let read = |form| NaiveTime::parse_from_str(bare.trim(), form).ok();
    let time = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S %p", "%I:%M %p"].into_iter().find_map(read)?;
    let seconds = i64::from(time.num_seconds_from_midnight()) - i64::from(ahead_s);
    Some((day.strip_suffix(['T', 't']).unwrap_or(day).trim(), seconds))
}

/// Such as `09:00-12:00` or `22:00-06:00`. A program that writes an offset gives seconds or a `T` too.
fn could_be_a_shift(day: &str, time: &str, zone: &str) -> bool {
    let is_bare = time.matches(':').count() == 1 && !time.ends_with([' ', 'C']);
    is_bare && zone.starts_with('-') && !day.ends_with(['T', 't'])
}

/// The library takes any offset of under a day, and ignores what follows it.
fn offset_s(zone: &str) -> Option<i32> {
    let ahead_s = zone.parse::<FixedOffset>().ok()?.local_minus_utc();
    (zone.len() <= "+00:00".len() && (-12 * 3_600..=14 * 3_600).contains(&ahead_s))
        .then_some(ahead_s)
}

fn days_meant_by(text: &str) -> BTreeSet<NaiveDate> {
    let spaced = Vec::from_iter(text.split(['-', '/', '.', ',', ' ']).filter(|it| !it.is_empty()));
    let mut orders = vec!["%Y %m %d", "%d %m %Y", "%d %B %Y", "%B %d %Y"];
    // Nobody who writes dots puts the month first.
    orders.extend((!text.contains('.')).then_some("%m %d %Y"));
    let read = |order| NaiveDate::parse_from_str(&spaced.join(" "), order).ok();
    orders.into_iter().filter_map(read).filter(|it| (1971..=9999).contains(&it.year())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn terms(role: &str, units: &str) -> Result<(Role, Option<String>), String> {
        let person = Terms { name: "Ann", role, units }.person()?;
        Ok((person.role, person.units.map(|it| it.to_string())))
    }

    fn expiry(text: &str) -> Result<SystemTime, String> {
        super::expiry(text, SystemTime::now())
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
        assert!(Terms { name: "=1+1", role: "", units: "" }.person().is_err());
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

    #[test]
    fn a_time_may_follow_any_spelling_of_a_day_and_its_zone_is_never_dropped() {
        let due = UNIX_EPOCH + Duration::from_secs(7_265_610_000);
        for time in [
            "2200-03-28T17:00:00Z",
            "2200-03-28t17:00:00.000z",
            "2200-03-28 17:00:00+00:00",
            "28/03/2200 17:00",
            "2200-03-29T03:00:00+1000",
            "2200-03-28 12:00 -05:00",
            "March 28, 2200 5:00 PM",
            "28 MAR 2200 17:00 UTC",
        ] {
            assert_eq!(expiry(time), Ok(due), "{time}");
        }
        assert!(expiry("2200-03-28 17:00 EST").is_err());
    }

    #[test]
    fn a_while_is_read_in_any_letter_case_but_a_capital_m_is_unclear() {
        for (text, seconds) in [("+12H", 43_200), ("+30m", 1_800), ("+1 DAY 30MIN", 88_200)] {
            let due = UNIX_EPOCH + Duration::from_secs(seconds);
            assert_eq!(super::expiry(text, UNIX_EPOCH), Ok(due), "{text}");
        }
        for text in ["+30M", "+1h30M", "+30 M"] {
            assert!(expiry(text).is_err() && parse::time(text).is_err(), "{text}");
        }
    }
}
