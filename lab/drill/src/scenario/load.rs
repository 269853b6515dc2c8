//! Reading a scenario, with the changes that `--set` asks for.

use std::{path::Path, str::FromStr};

use baton_protocol::World;
use baton_setup::{FileError, TomlFile};
use toml::{Table, Value};

use super::{
    Scenario,
    check::{Impossible, check},
};

/// `world.servers=12`. A place in a list is a number, or a name: `crowd.cars.count=5000`.
#[derive(Clone, Debug)]
pub struct Override {
    path: Vec<String>,
    value: Value,
}

impl FromStr for Override {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "expected KEY=VALUE, such as world.servers=12";
        let (key, value) = text.split_once('=').ok_or(FORM)?;
        // TOML's own parser splits the key, so that a part in quotes may hold dots.
        let mut nest = Value::Table(format!("{key} = 0").parse().map_err(|_| FORM)?);
        let mut path = Vec::new();
        while let Value::Table(table) = nest {
            let (part, inner) = table.into_iter().next().ok_or(FORM)?;
            path.push(part);
            nest = inner;
        }
        // The shell has eaten a string's quotes.
        let value = value.trim().parse().unwrap_or_else(|_| Value::from(value));
        Ok(Self { path, value })
    }
}

impl Override {
    /// Returns the key, with any name in it replaced by its place.
    fn apply(&self, mut place: &mut Value) -> Result<String, String> {
        let mut key = Vec::new();
        for part in &self.path {
            place = match place {
                Value::Table(table) => {
                    key.push(part.clone());
                    table.entry(part).or_insert_with(|| Table::new().into())
                }
                Value::Array(list) => {
                    let is_named =
                        |item: &Value| item.get("name").and_then(Value::as_str) == Some(part);
                    let index = part.parse().ok().or_else(|| list.iter().position(is_named));
                    key.extend(index.as_ref().map(usize::to_string));
                    index
                        .and_then(|n| list.get_mut(n))
                        .ok_or(format!("the list has no `{part}`"))?
                }
                _ => return Err(format!("`{}` has no keys", key.join("."))),
            };
        }
        *place = self.value.clone();
        Ok(key.join("."))
    }
}

impl Scenario {
    pub fn read(path: &Path, overrides: &[Override]) -> Result<Self, FileError> {
        Self::parse(path, TomlFile::read(path)?.text(), overrides)
    }

    /// For a world that was made elsewhere, which stands in for the `[world]` table.
    pub fn read_for(world: &World, path: &Path, overrides: &[Override]) -> Result<Self, FileError> {
        let file = TomlFile::read(path)?;
        let tables: Table = file.parse()?;
        let given = |key: &&str| {
            tables.contains_key(*key) || overrides.iter().any(|change| change.path[0] == *key)
        };
        if let Some(key) = ["world", "crowd", "stampede", "amend"].into_iter().find(given) {
            return Err(file.error_at(key, "cannot go with --world, which has its own"));
        }
        // It goes last, so that errors keep their lines. Nothing is placed by the regions' size.
        let text = format!(
            "{}\n[world]\nregions = [{}, 1]\nregion_size_m = 1\ntick_hz = {}\nf = {}\n\
             agencies = {}\nservers = {}\n",
            file.text(),
            world.regions().len(),
            world.tick_hz(),
            world.f(),
            world.edition().agencies().len(),
            world.edition().servers().len(),
        );
        Self::parse(path, &text, overrides)
    }

    /// `path` is only for the errors.
    pub fn parse(path: &Path, text: &str, overrides: &[Override]) -> Result<Self, FileError> {
        let file = TomlFile::new(path, text);
        let set_error = |key: &str, problem: String| FileError {
            key: Some(format!("--set {key}")),
            ..FileError::new(path, problem.trim().replace('\n', " "))
        };
        // The file is taken alone first, while its errors still have lines.
        file.parse::<Self>()?;
        let mut document = Value::Table(file.parse()?);
        let apply = |change: &Override| {
            change
                .apply(&mut document)
                .map_err(|problem| set_error(&change.path.join("."), problem))
        };
        let changed: Vec<_> = overrides.iter().map(apply).collect::<Result<_, _>>()?;
        let scenario =
            document.try_into().map_err(|e| set_error(&changed.join(", "), e.to_string()))?;
        match check(&scenario) {
            Ok(()) => Ok(scenario),
            Err(Impossible { key, problem }) if changed.contains(&key) => {
                Err(set_error(&key, problem))
            }
            Err(Impossible { key, problem }) => Err(file.error_at(&key, problem)),
        }
    }
}
