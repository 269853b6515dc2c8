//! One value of a table, as its file has it.

use std::{borrow::Cow, time::Duration};

use baton_setup::ExerciseTime;
use serde::Deserialize;
use serde_json::Value;

use super::notation::Notation;

pub const DAY_S: f64 = 86_400.0;

/// Whether it is a whole number of seconds if it counts days, and has more decimals than seconds are given.
pub fn seems_days(number: f64) -> bool {
    let is_whole = |count: f64| (count - count.round()).abs() < 1e-6;
    is_whole(number * DAY_S) && !is_whole(number * 1e3)
}

#[derive(Clone, Debug, PartialEq)]
pub enum Cell {
    Empty,
    /// It is trimmed, and never empty.
    Text(String),
    Number(f64),
    /// A workbook's number in a column of seconds, which may count days.
    SecondsOrDays(f64),
    Bytes(Vec<u8>),
    Duration(Duration),
    /// A workbook's day, or day and time, as ISO 8601 writes it.
    Date(String),
    /// A list of texts, such as tags.
    List(Vec<String>),
    /// A JSON object, such as a geometry.
    Object(Value),
    /// Something that no column takes, and what to call it: "a negative time".
    Other(&'static str),
}

impl Cell {
    pub(super) fn from_text(text: &str) -> Self {
        match text.trim() {
            "" => Self::Empty,
            text => Self::Text(text.into()),
        }
    }

    /// NaN is how pandas leaves a cell empty.
    pub(super) fn from_number(number: f64) -> Self {
        if number.is_nan() { Self::Empty } else { Self::Number(number) }
    }

    pub(super) fn from_seconds(seconds: f64) -> Self {
        Duration::try_from_secs_f64(seconds).map_or(Self::Other("a negative time"), Self::Duration)
    }

    /// A workbook holds a day as the midnight that begins it. Only its format can show that as a time.
    pub(super) fn date(iso: &str, format: &str) -> Self {
        Self::Date(
            if format.contains(':') { iso } else { iso.trim_end_matches("T00:00:00") }.into(),
        )
    }

    pub(super) fn from_json(value: &Value) -> Self {
        match value {
            Value::Null => Self::Empty,
            Value::String(text) => Self::from_text(text),
            // Its digits, since a name may have more than a float keeps.
            Value::Number(number) if !number.is_f64() => Self::Text(number.to_string()),
            Value::Number(number) => number.as_f64().map_or(Self::Empty, Self::Number),
            Value::Bool(truth) => Self::Text(truth.to_string()),
            Value::Object(_) => Self::Object(value.clone()),
            Value::Array(_) => match Vec::<Option<String>>::deserialize(value) {
                Ok(items) => Self::List(items.into_iter().flatten().collect()),
                Err(_) => Self::Other("a list"),
            },
        }
    }

    /// As it would stand in CSV. The error says what it is instead.
    pub fn text(&self) -> Result<Cow<'_, str>, &'static str> {
        Ok(match self {
            Self::Empty => "".into(),
            Self::Text(text) => text.into(),
            Self::Number(number) => number.to_string().into(),
            // Some writers do not mark a column of text as such.
            Self::Bytes(bytes) => str::from_utf8(bytes).map_err(|_| "bytes")?.trim().into(),
            Self::Duration(since) => ExerciseTime::from(*since).to_string().into(),
            Self::SecondsOrDays(_) => return Err("seconds or days"),
            Self::Date(_) => return Err("a date. For a time, format the cells as [h]:mm:ss"),
            Self::List(_) => return Err("a list"),
            Self::Object(_) => return Err("an object"),
            Self::Other(what) => return Err(what),
        })
    }

    /// Whether it is empty, or is one of the words with which programs write a missing value.
    pub fn is_missing(&self) -> bool {
        match self {
            Self::Text(text) => {
                ["na", "n/a", "nan", "null"].iter().any(|word| text.eq_ignore_ascii_case(word))
            }
            other => *other == Self::Empty,
        }
    }

    pub fn is_number(&self) -> bool {
        match self {
            Self::Text(text) => Notation::Unknown.readings(text).next().is_some(),
            other => matches!(other, Self::Number(_)),
        }
    }
}
