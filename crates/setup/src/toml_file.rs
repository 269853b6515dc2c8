//! TOML whose errors name the file, the line and the key, also when found after parsing.

use std::{
    fmt::Display,
    path::{Path, PathBuf},
};

use serde::de::DeserializeOwned;
use toml::{
    Spanned,
    de::{DeTable, DeValue},
};

use crate::{FileError, file::read_text};

/// A key is a dotted path, with a number for a place in a list: `region.3.servers`.
#[derive(Clone, Debug)]
pub struct TomlFile {
    path: PathBuf,
    text: String,
}

impl TomlFile {
    pub fn read(path: &Path) -> Result<Self, FileError> {
        Ok(Self::new(path, read_text(path)?))
    }

    pub fn new(path: impl Into<PathBuf>, text: impl Into<String>) -> Self {
        Self { path: path.into(), text: text.into() }
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    pub fn parse<T: DeserializeOwned>(&self) -> Result<T, FileError> {
        toml::from_str(&self.text).map_err(|error| {
            let offset = error.span().map(|span| span.start);
            FileError {
                line: offset.map(|offset| self.line_at(offset)),
                key: offset.and_then(|offset| self.key_at(offset)),
                ..FileError::new(&self.path, error.message())
            }
        })
    }

    /// An error at the key's line; or, if the file leaves the key out, at its table's.
    pub fn error_at(&self, key: &str, problem: impl Display) -> FileError {
        let leads_there = |(path, _): &(String, usize)| {
            key.strip_prefix(path).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
        };
        let nearest =
            self.keys().into_iter().filter(leads_there).max_by_key(|(path, _)| path.len());
        FileError {
            line: nearest.map(|(_, offset)| self.line_at(offset)),
            key: Some(key.to_owned()),
            ..FileError::new(&self.path, problem)
        }
    }

    fn line_at(&self, offset: usize) -> usize {
        1 + self.text.bytes().take(offset).filter(|byte| *byte == b'\n').count()
    }

    /// The last key that starts on this offset's line, at or before it.
    fn key_at(&self, offset: usize) -> Option<String> {
        let before = self.keys().into_iter().filter(|(_, start)| *start <= offset);
        let (key, start) = before.max_by_key(|(_, start)| *start)?;
        (self.line_at(start) == self.line_at(offset)).then_some(key)
    }

    /// Every key that can be made out, with where it starts, parents first.
    fn keys(&self) -> Vec<(String, usize)> {
        let mut keys = Vec::new();
        for (name, value) in DeTable::parse_recoverable(&self.text).0.get_ref() {
            list_keys(name.get_ref().to_string(), name.span().start, value, &mut keys);
        }
        keys
    }
}

fn list_keys(key: String, start: usize, value: &Spanned<DeValue>, keys: &mut Vec<(String, usize)>) {
    keys.push((key.clone(), start.min(value.span().start)));
    match value.get_ref() {
        DeValue::Table(table) => {
            for (name, value) in table {
                list_keys(format!("{key}.{}", name.get_ref()), name.span().start, value, keys);
            }
        }
        DeValue::Array(list) => {
            for (place, value) in list.iter().enumerate() {
                list_keys(format!("{key}.{place}"), value.span().start, value, keys);
            }
        }
        _ => {}
    }
}

/// Text as a TOML value.
pub(crate) fn quoted(text: &str) -> toml::Value {
    text.into()
}
