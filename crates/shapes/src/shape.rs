//! A shape, as its agency gives it.

use std::io;

use baton_client::folded;
use baton_protocol::{Name, ShapeKey, Term};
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

    /// As a region keeps it. Recordings have these bytes, so a new form must append to them.
    pub(crate) fn encode(&self) -> io::Result<Vec<u8>> {
        let properties = self.properties_json();
        check_size(&properties)?;
        borsh::to_vec(&(&self.name, &self.class, properties, &self.geometry))
    }

    /// `None` for bytes that are no shape of this key, which any agency may have written.
    pub fn kept(key: ShapeKey, bytes: &[u8]) -> Option<Self> {
        Self::decode(bytes).ok().filter(|it| key_of(&it.name) == key)
    }

    pub(crate) fn decode(bytes: &[u8]) -> io::Result<Self> {
        let (name, class, properties, geometry) = borsh::from_slice::<(_, _, String, _)>(bytes)?;
        check_size(&properties)?;
        Ok(Self { name, class, properties: serde_json::from_str(&properties)?, geometry })
    }
}

pub(crate) fn key_of(name: &str) -> ShapeKey {
    ShapeKey::of(&folded(name))
}

fn check_size(properties: &str) -> io::Result<()> {
    match properties.len() {
        ..=PROPERTIES_BYTES_MAX => Ok(()),
        bytes => Err(io::Error::other(format!(
            "its properties take {bytes} bytes, and the most is {PROPERTIES_BYTES_MAX}"
        ))),
    }
}
