//! A shape, as its agency gives it.

use std::io;

use baton_protocol::{Name, Term};
use borsh::{BorshDeserialize, BorshSerialize};
use serde_json::{Map, Value};

use crate::Geometry;

const PROPERTIES_BYTES_MAX: usize = 64 << 10;

/// Why some shapes cannot be taken.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadShape(String);

impl BadShape {
    pub(crate) fn new(problem: impl ToString) -> Self {
        Self(problem.to_string())
    }

    pub(crate) fn under(self, place: impl std::fmt::Display) -> Self {
        Self(format!("{place}: {self}"))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Shape {
    /// Its agency has no other shape of this name, in any letter case.
    pub name: Name,
    pub class: Option<Term>,
    pub properties: Map<String, Value>,
    pub geometry: Geometry,
}

impl Shape {
    pub fn properties_json(&self) -> String {
        serde_json::to_string(&self.properties).expect("they were read as JSON")
    }

    /// Writes all but its name.
    pub(crate) fn write_body(&self, writer: &mut impl io::Write) -> io::Result<()> {
        let properties = self.properties_json();
        check_size(&properties)?;
        (&self.class, properties, &self.geometry).serialize(writer)
    }

    pub(crate) fn from_body(name: Name, body: &[u8]) -> io::Result<Self> {
        let (class, properties, geometry) = <(_, String, _)>::try_from_slice(body)?;
        check_size(&properties)?;
        Ok(Self { name, class, properties: serde_json::from_str(&properties)?, geometry })
    }
}

fn check_size(properties: &str) -> io::Result<()> {
    match properties.len() {
        ..=PROPERTIES_BYTES_MAX => Ok(()),
        bytes => Err(io::Error::other(format!(
            "its properties take {bytes} bytes, and the most is {PROPERTIES_BYTES_MAX}"
        ))),
    }
}
