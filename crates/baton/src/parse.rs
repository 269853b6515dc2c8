//! Values as they are typed on the command line.

mod place;
mod regions;

use std::{
    path::PathBuf,
    str::FromStr,
    time::{Duration, SystemTime},
};

use baton_protocol::{Kind, Point, SPEED_MAX, Velocity};
pub use baton_setup::When;
use baton_setup::millimetres;
pub use place::Place;
pub use regions::RegionList;

use crate::output::{listed, word};

fn pair<T: FromStr>(text: &str, between: char) -> Option<[T; 2]> {
    let (first, second) = text.split_once(between)?;
    Some([first.trim().parse().ok()?, second.trim().parse().ok()?])
}

fn metres(text: &str, between: char) -> Option<Point> {
    let [x, y] = pair(text, between)?.map(millimetres);
    Some(Point { x: x?, y: y? })
}

pub fn size(text: &str) -> Result<Point, &'static str> {
    let size = metres(text, 'x').filter(|size| size.x > 0 && size.y > 0);
    size.ok_or("expected a width and a height in metres, up to 2,000 km, such as 8000x6000")
}

pub fn grid(text: &str) -> Result<[u16; 2], &'static str> {
    let fits = |[columns, rows]: &[u16; 2]| columns.checked_mul(*rows).is_some_and(|all| all > 0);
    pair(text, 'x')
        .filter(fits)
        .ok_or("expected columns and rows, such as 4x3; 65,535 regions at most")
}

pub fn lon_lat(text: &str) -> Result<[f64; 2], &'static str> {
    let on_earth = |[lon, lat]: &[f64; 2]| lon.abs() <= 180.0 && lat.abs() <= 85.0;
    let problem = "expected a longitude within 180 and a latitude within 85, such as 150.1,-33.5";
    pair(text, ',').filter(on_earth).ok_or(problem)
}

pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=1e9).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("expected a number of seconds")
}

/// A time in UTC, or `now`, or a while from now.
pub fn time(text: &str) -> Result<SystemTime, &'static str> {
    match text.strip_prefix('+') {
        _ if text == "now" => Some(SystemTime::now()),
        Some(rest) => SystemTime::now().checked_add(wait(rest)?),
        None => utc(text),
    }
    .ok_or("expected a time in UTC, such as 2027-03-01T09:00:00Z, or +5m, or now")
}

/// A while, in any letter case. The library would read `M` as months.
pub fn wait(text: &str) -> Result<Duration, &'static str> {
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        return Err("M could be minutes or months: write min or months");
    }
    humantime::parse_duration(&text.to_lowercase())
        .map_err(|_| "expected a while such as +5m or +12h")
}

/// The library would read some times of other zones as if they were in UTC.
fn utc(text: &str) -> Option<SystemTime> {
    let bare = text.strip_suffix('Z').or(text.strip_suffix("+00:00")).unwrap_or(text);
    humantime::parse_rfc3339_weak(bare).ok().filter(|_| !bare.contains(['Z', '+']))
}

/// From metres a second to millimetres a second.
pub fn speed(text: &str) -> Result<u32, String> {
    let speed = text.parse().ok().and_then(millimetres).and_then(|speed| speed.try_into().ok());
    let problem = || format!("expected metres a second, from 0 to {}", SPEED_MAX / 1_000);
    speed.filter(|speed| *speed <= SPEED_MAX).ok_or_else(problem)
}

pub fn heading(text: &str) -> Result<Velocity, &'static str> {
    let degrees = text.parse().ok().filter(|degrees: &f64| degrees.is_finite());
    degrees.map(baton_setup::heading).ok_or("expected degrees clockwise from north")
}

pub fn kind(text: &str) -> Result<Kind, String> {
    let kind = Kind::ALL.into_iter().find(|kind| word(kind).eq_ignore_ascii_case(text));
    kind.ok_or_else(|| format!("expected one of {}", listed(Kind::ALL.map(word))))
}

pub fn agency_file(text: &str) -> Result<(String, PathBuf), &'static str> {
    let (agency, file) =
        text.split_once('=').ok_or("expected a pair such as agency-0=buses.geojson")?;
    Ok((agency.into(), file.into()))
}
